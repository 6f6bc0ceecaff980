"""One layout under load and faults, from formatting it to restoring its backup."""

import contextlib
import functools
import json
import random
from dataclasses import dataclass, field, replace
from pathlib import Path

import restores
import tenant
from archives import Archive
from buckets import BucketFaults
from bulk import BulkFaults, start_blobs
from cluster import MIXED_SETTINGS, Cluster, bring_up, prepare_network
from disks import Ext4Disk, MemoryDisk
from edge_faults import EdgeFaults
from forged_batches import BatchFaults
from history import grouped
from imports import Importer, ImportFaults
from memory_faults import MemoryFaults
from program import Pipe, Program
from recording import END_SECONDS, Recording
from resume_faults import ResumeFaults
from salvages import UNEVEN_WORKS, SalvageFaults
from scans import Scanners
from servers import ServerCluster, ServerFaults
from storage import Storage
from upgrades import UpgradeFaults

WORKLOADS = Path(__file__).resolve().parents[2] / "workloads"
GRID_FAULTS = ["kill_most_tolerated", "spoil_most_tolerated"]
OPERATOR_FAULTS = ["change_ttl", "format_again", "formatted_quorum", "race_orders", "import_tree", "must_trim"]
TREE_FAULTS = ["kill_shard_in_transfer", "freeze_shard_in_transfer"] * 2 + ["kill_all_in_transfer", "freeze_planner"]
HOST_FAULTS = ["kill_sidecars", "freeze_sidecars", "cut_off_sidecars", "stutter", "hedge_to_laggard"] * 2
STRESS_COUNTERS = ["splits", "merges", "transfers", "slots_on_the_short_path"]
BULK_FAULTS = ["stall_proxies", "stall_proxies_and_leader", "race_for_escrow"] * 2
MAILBOX_FAULTS = ["stall_sidecars", "stall_sidecars", "kill_neighbours", "kill_sidecars", "freeze_sidecars", "stick_some_batchers"]
BULK_COUNTERS = ["mailboxes_in_use", "compressed_slots", "payloads_deposited"]
# A sidecar takes requests from its mailboxes only while over 128 clients keep it busy.
BULK_CONNECTIONS = 600
# One watcher of `/` keeps up with this much load. Beyond it, only two of the recorded volumes are watched.
MOST_WATCHED_RATE = 20_000
RESUME_FAULTS = ["resume_again_and_again", "resume_on_recent_image", "restored_with_memory", "vouched_machine_is_restored",
                 "moved_folder_starts_twice", "moved_folder_is_vouched_for", "vouched_folder_starts_twice"]
AIMED_FAULTS = ["replaced_host_wakes", "old_files", "foreign_files"] * 2 + [
    "removed_member_wakes", "fail_acceptors_syncs", "fail_replicas_syncs", "power_cut", "garbled_sector", "unreadable_sector",
    "garbled_last_votes", "restart_on_full_disks", "pause_around_lease", "slow_disks", "thin_link", "race_backups",
    "replayed_clean_stop", "restart_with_others_down", "cut_links", "flap_links", "hung_disk", "step_clocks",
    "kill_gateways", "crash_in_backup", "rot_before_backup", *RESUME_FAULTS]
KEY_FAULTS = ["revoked_key", "removed_key", "replace_authority"]
# Each restore takes one of the 32 generations, and `Restores` needs some more.
JUDGED_BACKUPS = 12
# Small journals, so that checkpoints are frequent.
AIMED_SETTINGS = {"journal_floor_kib": [16, 64]}


class AllFaults(ResumeFaults, EdgeFaults, MemoryFaults, ImportFaults, BatchFaults, BucketFaults, SalvageFaults, BulkFaults, UpgradeFaults):
    pass


@dataclass
class Layout:
    flags: str
    extra_faults: list = field(default_factory=list)
    files: int = 20_000
    weight: int = 1  # Times the usual load.
    length: float = 1  # Times the usual seconds.
    own_disks: bool = False  # Each node has a file system in memory, which can be filled.
    gateway: bool = False
    settings: dict = None  # The values from which each start of a node draws its settings.
    greedy_tenant: bool = False
    old_release: bool = False  # An earlier release runs it, and this one restores its backups.
    upgrades: bool = False  # And this release takes over its folders halfway.
    rolls: bool = False  # Or its nodes mix with the earlier ones until halfway, when the format is raised.
    auto_split: str = None  # If given, the clients of tree.py take part, and the load is all in one volume.
    own_hosts: bool = False  # Each node has a loopback address of its own.
    counters: list = field(default_factory=list)  # What the cluster must have counted, or the run proves too little.
    # Nodes have real file systems and hooks.c, imports are repeated, every backup is judged and the last is restored in every way. It needs root.
    is_aimed: bool = False
    salvages: bool = False  # One more backup is taken from the replicas alone, after the run.
    servers: bool = False  # There are three machines, and the members of each share a process.
    archives: bool = False  # An archiver runs, a client rolls back, and some moments are restored.
    blobs: bool = False  # The clients of bulk.py take part.


def aimed(flags, extra_faults=(), **more):
    return Layout(flags, [*AIMED_FAULTS, *extra_faults], files=2000, length=5, own_disks=True, settings=AIMED_SETTINGS, is_aimed=True, **more)


def narrow(flags, faults, **more):
    """An aimed layout that has faults of its own, in place of the usual aimed ones."""
    return Layout(flags, faults * 3, files=2000, length=2, own_disks=True, settings=AIMED_SETTINGS, is_aimed=True, **more)


LAYOUTS = {
    "default": Layout("--lanes 2"),
    "plain": Layout("--lanes 2 --plain"),
    "shards-tls": Layout("--lanes 2 --shards 3 --tls"),
    "grid": Layout("--lanes 2 --grid 3x2 --shards 2 --unbatchers 0", GRID_FAULTS),
    "heavy": Layout("--lanes 4 --shards 3 --tls", ["strike_compaction"] * 5 + ["flood"], files=1_000_000, weight=16, length=2),
    "five-rows": Layout("--lanes 3 --grid 5x1 --shards 2 --tls", [*GRID_FAULTS, "flood", "kill_gateways"], length=2, own_disks=True, gateway=True),
    "mixed-settings": Layout("--lanes 2 --shards 2", OPERATOR_FAULTS, length=2, settings=MIXED_SETTINGS),
    "tenants": Layout("--lanes 2 --tls", ["change_ttl"] + ["welcome_newcomer"] * 4, length=2, gateway=True,
                      settings={"memory_limit_mib": [tenant.MEMORY_LIMIT_MIB]}, greedy_tenant=True),
    "upgrade": Layout("--lanes 2 --shards 2", length=0.3, old_release=True),
    "upgrade-tree": Layout("--lanes 2 --shards 3", ["take_backup"] * 5, length=0.5, old_release=True, auto_split="stress", counters=STRESS_COUNTERS),
    "upgrade-in-place": Layout("--lanes 2 --shards 3", TREE_FAULTS, old_release=True, upgrades=True, auto_split="stress", counters=STRESS_COUNTERS),
    "upgrade-rolling": Layout("--lanes 2 --shards 3 --tls", TREE_FAULTS, length=2, old_release=True, rolls=True, auto_split="stress", counters=STRESS_COUNTERS),
    "upgrade-servers": Layout("--lanes 2 --leaders 3 --proxies 3 --batchers 3 --unbatchers 0 --replicas 3 --tls", length=2, old_release=True, rolls=True,
                              own_hosts=True, servers=True),
    "servers": Layout("--servers 3 --lanes 2 --tls", ["replace_member", "kill_all_in_transfer", "freeze_planner"], length=2, auto_split="stress",
                      counters=["splits", "merges", "slots_on_the_short_path"], servers=True, archives=True),
    "upgrade-sidecars": Layout("--lanes 2 --shards 2 --proxies 3 --sidecars 2 --tls", BULK_FAULTS + MAILBOX_FAULTS, length=2,
                               old_release=True, rolls=True, own_hosts=True, blobs=True, weight=10, counters=BULK_COUNTERS),
    "bulk-servers": Layout("--servers 3 --sidecars 2 --lanes 2", BULK_FAULTS + MAILBOX_FAULTS, length=2, auto_split="stress",
                           counters=BULK_COUNTERS, servers=True, archives=True, blobs=True, weight=10),
    "bulk": Layout("--lanes 2 --shards 2 --proxies 3 --sidecars 2 --tls", [*BULK_FAULTS, *MAILBOX_FAULTS, "list_on_full_log", "list_on_full_log"], length=2,
                   auto_split="stress", own_disks=True, own_hosts=True, blobs=True, weight=10, counters=[*BULK_COUNTERS, "lists_on_a_full_log"]),
    "archive": Layout("--lanes 2 --shards 2", archives=True),
    "spread": Layout("--lanes 2 --shards 3", TREE_FAULTS, length=2, auto_split="stress", counters=STRESS_COUNTERS),
    "sidecars": Layout("--lanes 2 --shards 2 --proxies 3 --sidecars 2 --tls", TREE_FAULTS + HOST_FAULTS, length=2, auto_split="stress",
                       own_hosts=True, counters=[*STRESS_COUNTERS, "reads_hedged", "duplicate_results_dropped"]),
    "relays": Layout("--lanes 1 --shards 3 --proxies 3 --sidecars 2", HOST_FAULTS, settings={"fan_out": [0]}, own_hosts=True),
    "one-tree": Layout("--lanes 3 --shards 3 --tls", [*TREE_FAULTS, "flood"], files=1_000_000, weight=12, length=2,
                       auto_split="on", counters=["transfers"]),
    "aimed-3x1": aimed("--lanes 2 --shards 2", ["raise_quorum"]),
    "aimed-2x2": aimed("--lanes 2 --shards 2 --grid 2x2", GRID_FAULTS, salvages=True),
    "aimed-tls": aimed("--lanes 2 --shards 2 --grid 5x1 --tls", KEY_FAULTS + GRID_FAULTS, gateway=True),
    "aimed-tree": aimed("--lanes 2 --shards 3", TREE_FAULTS[:2], auto_split="stress", counters=STRESS_COUNTERS),
    "resuming": narrow("--lanes 2", [*RESUME_FAULTS, "original_is_deleted"]),
    "thieves": narrow("--lanes 2 --shards 2 --sidecars 2 --tls", ["forge_as_sidecar", "forge_as_removed", "forge_batches"]),
    "bucket": narrow("--lanes 2 --shards 2", ["backup_to_bucket"] * 5),
    "bad-hosts": narrow("--lanes 2 --shards 2", ["thin_host", "cut_links_on_slow_disks", "uneven_disks", "readdress", "damaged_beside_laggard"]),
    "bad-hosts-3x2": narrow("--lanes 2 --grid 3x2 --proxies 3 --unbatchers 3", ["thin_host", "thin_host", "remove_proxy_after_cut", "remove_unbatcher_after_cut"]),
    "bad-links": narrow("--lanes 2", ["thin_host_beside_slow_disk", "cut_replicas_on_slow_disks", "unheard_proxy"]),
    "restored-machines": narrow("--lanes 2", ["vouched_machine_is_restored"] * 3),
    "bad-memory": narrow("--lanes 2 --shards 2", ["alter_memory"] * 3),
    "imports": narrow("--lanes 2 --shards 3", ["watch_import", "watch_troubled_import"] * 5),
    "salvage": narrow("--lanes 2 --shards 3", ["salvage_in_move"] * 5),
    "slow-tree": narrow("--lanes 2 --shards 3", ["move_on_slow_syncs"] * 3, auto_split="stress", counters=STRESS_COUNTERS),
}


class Load:
    """`gridlog bench`, which checks its own answers."""

    def __init__(self, cluster, files, workload):
        self.cluster, self.args = cluster, ["bench", "--workload", workload, "--files", files]
        cluster.program.run(*self.args, "--load-only").check_returncode()

    def start(self, rate, seconds, connections=8, threads=1):
        args = ["--rate", rate, "--seconds", seconds, "--connections", connections, "--threads", threads, "--json"]
        with open(self.cluster.folder / "bench.log", "a") as log:
            return self.cluster.program.spawn(*self.args, *args, stderr=log)

    def finish(self, bench, recorder):
        report = json.loads(bench.communicate(timeout=90)[0] or "{}")
        wrong = report.get("wrong")
        recorder.note("bench", status=bench.returncode, wrong=wrong, achieved=report.get("achieved"), refused=report.get("refused"))
        if wrong != 0 or bench.returncode != 0:
            recorder.note("trouble", what=f"the background load ended with status {bench.returncode} and {wrong} wrong answers",
                          promise="linearizable" if wrong else "keeps working")


def run(options):
    if options.own_network:
        prepare_network()
        MemoryDisk(Path("/dev/shm"))  # What acceptors leave there then ends with the check.
    layout, folder = LAYOUTS[options.layout], Path(options.dir) / options.layout
    seconds = round(options.seconds * layout.length)
    disks = (Ext4Disk if layout.is_aimed else MemoryDisk) if layout.own_disks and options.own_network else None
    with contextlib.ExitStack() as cleanup:
        binary = options.old_gridlog if layout.old_release else options.gridlog
        kind_of_cluster, kind_of_faults = (ServerCluster, ServerFaults) if layout.servers else (Cluster, AllFaults)
        cluster = kind_of_cluster(binary, folder, layout.flags.split(), options.own_network, disks, layout.settings, layout.own_hosts, layout.is_aimed)
        cleanup.callback(cluster.close)
        cluster.node_args += ["--trust-disk"] * options.lie_about_disks
        load = Load(cluster, layout.files, workload_of(layout, folder))
        gateway = open_gateway(cluster, cleanup) if layout.gateway or layout.is_aimed else None
        # A flood offers more writes than one watcher can read, and the documents say that it may be trimmed.
        # Changes that are watched are part of the snapshots, which would then grow too fast for frequent checkpoints.
        watch_all = "flood" not in layout.extra_faults and not layout.greedy_tenant and not layout.is_aimed and options.rate * layout.weight <= MOST_WATCHED_RATE
        recording = Recording(cluster.program, f"{folder}.jsonl", watch_all, gateway if layout.gateway else None, is_tree=bool(layout.auto_split),
                              is_one_shard=layout.servers)
        if layout.auto_split:
            cluster.program.run("settings", "set", "auto-split", layout.auto_split).check_returncode()
        if layout.rolls or layout.auto_split and not layout.old_release:
            Storage(recording.clients).start()
        if not layout.old_release:
            Scanners(recording.clients, cluster.program).start()
        if layout.blobs:  # In an upgrade, these are the clients of this release.
            start_blobs(recording.clients, replace(cluster.program, binary=options.gridlog))
        if archive := Archive(recording.clients, folder / "archive") if layout.archives else None:
            cleanup.callback(archive.close)
        greedy = tenant.GreedyTenant(cluster, recording) if layout.greedy_tenant else None
        if layout.is_aimed:
            start_importing(recording, gateway)
        library = start_libraries(recording, gateway, cleanup) if gateway and layout.is_aimed else None
        bench = load.start(options.rate * layout.weight, seconds, BULK_CONNECTIONS if layout.blobs else 8, options.threads)
        cleanup.callback(bench.kill)
        cluster.wait_until_whole(30)
        faults = kind_of_faults(cluster, recording, load, layout.extra_faults + ["fill_acceptors", "fill_replicas"] * bool(disks), gateway)
        faults.steals_server_keys, faults.greedy, faults.this_release = options.steal_server_keys, greedy, options.gridlog
        if greedy:
            greedy.reach_limits(60)
        if layout.upgrades:
            seconds //= 2
            if faults.run(seconds, options.only, goes_on=True) and faults.upgrade(options.gridlog):
                bench = load.start(options.rate * layout.weight, seconds)
                cleanup.callback(bench.kill)
        if layout.rolls:
            seconds //= 2
            if faults.mix_in(options.gridlog) and faults.run(seconds, options.only, goes_on=True) and faults.finish_upgrade(options.gridlog):
                Scanners(recording.clients, cluster.program).start()
        is_whole = faults.run(seconds, options.only, extras_first=layout.is_aimed)
        if layout.old_release or layout.is_aimed and is_whole and not faults.backups:
            faults.take_backup()
        if greedy:
            greedy.finish()
        if layout.blobs and is_whole:
            faults.kill_neighbours()  # In an upgrade the other load is of the earlier release, and may have ended.
        recording.finish()
        moments = archive.finish() if archive else []
        if library:
            library.finish(END_SECONDS)
        if is_whole:
            load.finish(bench, recording.recorder)
        recording.recorder.note("compactions", count=cluster.compactions())
        recording.recorder.note("counts", counts=cluster.counts(), wanted=layout.counters)
        if layout.salvages and is_whole and (salvaged := salvage(cluster, recording.recorder)):
            faults.backups.append(salvaged)
    for peak in cluster.peaks if greedy else []:
        recording.recorder.note("peak", **peak)
    restore = faults.restore_from_bucket if faults.bucket else functools.partial(restores.restore, options.gridlog)
    for generation, (place, t0, t1) in enumerate(faults.backups[-(JUDGED_BACKUPS if layout.is_aimed or layout.old_release else 1):], 1):
        restored = folder / f"{Path(place).name}-restored"
        if (said := restore(place, restored, generation)).returncode == 0:
            read_backup(options.gridlog, recording, restored, t0, t1, is_uneven=place in faults.uneven)
        else:
            recording.recorder.note("trouble", what=f"{place} succeeded, but cannot be restored: {said.stderr}", promise="backup")
    for generation, (moment, t0, t1) in enumerate(moments, JUDGED_BACKUPS + 1):
        restored = folder / f"archive-restored-{generation}"
        said = restores.restore(options.gridlog, archive.place, restored, generation, flags=["--at", moment])
        recording.recorder.note("unarchived", moment=moment, status=said.returncode, said=said.stdout + said.stderr)
        if said.returncode == 0:
            read_backup(options.gridlog, recording, restored, t0, t1, is_uneven=False)
    if faults.backups and layout.is_aimed and not faults.bucket:
        restores.Restores(options.gridlog, recording.recorder, faults.backups[-1][0], generation).try_every_way()


def start_importing(recording, gateway):
    if gateway:
        recording.clients.threads.append(Importer(recording, gateway).thread)
    else:
        recording.recorder.note("trouble", what="only the gateway takes an import with an identity", promise="untried")


def start_libraries(recording, gateways, cleanup):
    from libraries import LibraryClients
    return cleanup.enter_context(contextlib.closing(LibraryClients(gateways, recording)))


def salvage(cluster, recorder):
    cluster.wait_until_whole(30)
    shards = grouped(cluster.named("replica"), lambda name: cluster.nodes[name]["shard"])
    return restores.salvage(cluster, recorder, stale=[random.choice(names) for names in shards.values()])


def workload_of(layout, folder):
    if layout.old_release and not layout.auto_split:  # Release 0.1.0 refuses the settings that have been added since. Its defaults are the same mix.
        (folder / "defaults.toml").touch()
        return folder / "defaults.toml"
    return WORKLOADS / ("one-volume.toml" if layout.auto_split else "larchmont.toml")


def open_gateway(cluster, cleanup):
    try:
        from gateway import Gateways
    except ImportError as error:
        print(f"{error}, so no client will use the gateway")
        return None
    return cleanup.enter_context(contextlib.closing(Gateways(cluster)))


def read_backup(binary, recording, folder, t0, t1, is_uneven):
    """A backup is a read of everything, made while the command ran, and is judged as one."""
    up = bring_up(binary, folder)
    try:
        pipe = Pipe(Program(binary, f"{folder}/cluster.toml"), None, 30)

        def ask(work, op, **fields):
            request = {"op": op, **fields}
            answer = pipe.exchange(request)
            if is_uneven and work not in UNEVEN_WORKS:
                return answer
            recording.recorder.write(work=work, t0=t0, t1=t1, req=request, ans=answer, copy=True)
            if not answer["ok"]:
                recording.recorder.note("trouble", what=f"the restored cluster answered {answer} to {request}", promise="backup")
            return answer

        recording.places.read_all(ask)
        recording.recorder.note("restored", way=f"into {folder.name}", answer=pipe.exchange({"op": "mkdir", "path": "/made-after-the-restore"}))
        pipe.close()
    finally:
        up.terminate()
        up.wait()
