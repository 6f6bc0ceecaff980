"""Restores one backup again and again, in each way that the documents describe, and judges the IDs that the copies give out."""

import contextlib
import itertools
import shutil
import subprocess

from cluster import bring_up, wait_for
from program import Pipe, Program

PROMISE = "restores"
HOST = "127.0.0.1"
# Below the ports that `gridlog up` and the kernel choose. The check has a network of its own.
BASE_PORT = 7000
# The check's volumes collect, and it judges only names.
ASSUMED = "--assume-contents"


def restore(binary, place, folder, generation, env=None, flags=()):
    return subprocess.run([binary, "restore", "--from", place, "--dir", folder, "--shards", "2", "--generation", str(generation), ASSUMED, *flags],
                          capture_output=True, text=True, env=env)


class Restores:
    def __init__(self, binary, recorder, place, last_generation):
        self.binary, self.recorder, self.place = binary, recorder, place
        self.generations = itertools.count(last_generation + 1)

    def gridlog(self, *args):
        return subprocess.run([self.binary, *map(str, args)], capture_output=True, text=True, timeout=120)

    def note_new_id(self, way, config):
        with contextlib.closing(Pipe(Program(self.binary, str(config)), None, 40)) as pipe:
            self.recorder.note("restored", way=way, answer=pipe.exchange({"op": "mkdir", "path": "/made-after-the-restore"}))

    def into_folder(self, way):
        folder = self.place.with_name(f"restored-{way}")
        restore, generation = ("restore", "--from", self.place, "--dir", folder, "--lanes", 1, ASSUMED), next(self.generations)
        for flags in (), ("--generation", generation - 1):
            if self.gridlog(*restore, *flags).returncode == 0:
                return self.recorder.note("trouble", what=f"a restore with the flags {flags} was not refused", promise=PROMISE)
        self.gridlog(*restore, "--generation", generation).check_returncode()
        up = bring_up(self.binary, folder)
        try:
            self.note_new_id(way, folder / "cluster.toml")
        finally:
            up.terminate()
            up.wait()

    def configure(self, name):
        folder = self.place.with_name(f"restored-{name}")
        folder.mkdir()
        (folder / "hosts").write_text(f"{HOST}\n")
        self.gridlog("init", "--hosts", folder / "hosts", "--restore", self.place, "--base-port", BASE_PORT, "--lanes", 1,
                     "--generation", next(self.generations), "-o", folder / "cluster.toml").check_returncode()
        return folder / "cluster.toml"

    def onto_host(self, way, config, may_refuse, stranger=None):
        """Restores and runs the one host of `config`, which then loses its disks. `stranger` has the same addresses, but another cluster."""
        data = config.with_name("data")
        said = self.gridlog("restore", "--config", config, "--from", self.place, "--data", data, "--host", HOST, ASSUMED)
        if said.returncode != 0:
            return self.recorder.note("restored", way=way, refusal=said.stderr, may_refuse=may_refuse)
        host = Program(self.binary, str(config)).spawn("host", "--data", data, "--host", HOST, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        try:
            self.note_new_id(way, config)
            if stranger and Program(self.binary, str(stranger)).run("stat", "/", "--timeout", 2).returncode == 0:
                self.recorder.note("trouble", what="a client of another cluster was served by a restored one", promise=PROMISE)
        finally:
            host.terminate()
            host.wait()
        shutil.rmtree(data)

    @contextlib.contextmanager
    def record_is_read_only(self):
        record = next(self.place.parent.glob("generations-*"))
        subprocess.run(["mount", "--bind", "-o", "ro", record, record], check=True)
        try:
            yield
        finally:
            subprocess.run(["umount", record], check=True)

    def try_every_way(self):
        early = self.configure("early")
        self.into_folder("once")
        self.into_folder("twice")
        self.onto_host("with a configuration from before those", early, may_refuse=True)
        fresh = self.configure("fresh")
        self.onto_host("with a new configuration", fresh, may_refuse=False, stranger=early)
        self.onto_host("with that configuration again", fresh, may_refuse=True)
        unrecorded = self.configure("unrecorded")
        with self.record_is_read_only():
            for way in ("by a host that cannot write the record", "by that host again"):
                self.onto_host(way, unrecorded, may_refuse=True)


def salvage(cluster, recorder, stale):
    """With all else stopped, copies the replicas as soon as they answer. The `stale` ones have old disks, and the others read slowly.

    Nothing has been written for seconds, so a backup that succeeds must have everything. Gives its place and times, or None."""
    replicas, place = cluster.named("replica"), cluster.folder / "salvaged"
    addresses = ",".join(cluster.nodes[name]["address"] for name in replicas)
    cluster.close()
    for name in stale:
        cluster.roll_back(name)
    t0, answers = recorder.now(), lambda: all(cluster.look()[name]["up"] for name in replicas)
    with cluster.hooks.ordering([name for name in replicas if name not in stale], read_delay_us=200_000):
        for name in replicas:
            cluster.start(name)
        wait_for(answers, 30)
        backup = cluster.program.spawn("backup", "--from-replicas", "--replicas", addresses, "--to", place)
        wait_for(lambda: backup.poll() is not None, 3)
    said = "".join(backup.communicate(timeout=120))
    recorder.note("salvage", status=backup.returncode, said=said)
    return (place, t0, recorder.now()) if backup.returncode == 0 else None


def check_restores(history):
    made = [call for call in history.calls if call.ok and not call.copy]
    highest = max((call.ans.get("id") or call.ans.get("token") or 0 for call in made), default=0)
    for note in history.notes("restored"):
        if "refusal" in note:
            if not note["may_refuse"]:
                yield "keeps working", f"a restore {note['way']} was refused: {note['refusal']}"
        elif not note["answer"]["ok"]:
            yield "keeps working", f"a cluster that was restored {note['way']} answered {note['answer']}"
        elif note["answer"]["id"] <= highest:
            yield PROMISE, f"a cluster that was restored {note['way']} gave the ID {note['answer']['id']}, after {highest} had been given"
        else:
            highest = note["answer"]["id"]
