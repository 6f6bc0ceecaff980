"""One layout under load and faults, from formatting it to restoring its backup."""

import contextlib
import json
import subprocess
from dataclasses import dataclass, field
from pathlib import Path

from cluster import Cluster, bring_up, prepare_network
from faults import Faults
from program import Pipe, Program
from recording import Recording

WORKLOAD = Path(__file__).resolve().parents[2] / "workloads/larchmont.toml"
GRID_FAULTS = ["kill_most_tolerated", "spoil_most_tolerated"]


@dataclass
class Layout:
    flags: str
    extra_faults: list = field(default_factory=list)
    files: int = 20_000
    weight: int = 1  # Times the usual load.
    length: int = 1  # Times the usual seconds.
    own_disks: bool = False  # Each node has a file system in memory, which can be filled.
    gateway: bool = False


LAYOUTS = {
    "default": Layout("--lanes 2"),
    "plain": Layout("--lanes 2 --plain"),
    "shards-tls": Layout("--lanes 2 --shards 3 --tls"),
    "grid": Layout("--lanes 2 --grid 3x2 --shards 2 --unbatchers 0", GRID_FAULTS),
    "heavy": Layout("--lanes 4 --shards 3 --tls", ["strike_compaction"] * 5 + ["flood"], files=1_000_000, weight=16, length=2),
    "five-rows": Layout("--lanes 3 --grid 5x1 --shards 2 --tls", [*GRID_FAULTS, "flood"], length=2, own_disks=True, gateway=True),
}


class Load:
    """`gridlog bench`, which checks its own answers."""

    def __init__(self, cluster, files):
        self.cluster, self.args = cluster, ["bench", "--workload", WORKLOAD, "--files", files]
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
            recorder.note("trouble", what=f"the background load ended with status {bench.returncode} and {wrong} wrong answers")


def run(options):
    if options.own_network:
        prepare_network()
    layout, folder = LAYOUTS[options.layout], Path(options.dir) / options.layout
    own_disks, seconds = layout.own_disks and options.own_network, options.seconds * layout.length
    with contextlib.ExitStack() as cleanup:
        cluster = Cluster(options.gridlog, folder, layout.flags.split(), options.own_network, own_disks)
        cleanup.callback(cluster.close)
        cluster.node_args += ["--trust-disk"] * options.lie_about_disks
        load = Load(cluster, layout.files)
        gateway = open_gateway(cluster, cleanup) if layout.gateway else None
        # A flood offers more writes than one watcher can read, and the documents say that it may be trimmed.
        recording = Recording(cluster.program, f"{folder}.jsonl", "flood" not in layout.extra_faults, gateway)
        bench = load.start(options.rate * layout.weight, seconds)
        cleanup.callback(bench.kill)
        cluster.wait_until_whole(30)
        faults = Faults(cluster, recording, load, layout.extra_faults + ["fill_acceptors", "fill_replicas"] * own_disks)
        faults.run(seconds, options.only)
        recording.finish()
        load.finish(bench, recording.recorder)
        recording.recorder.note("compactions", count=cluster.compactions())
    if faults.backup:
        read_backup(options.gridlog, recording, *faults.backup)


def open_gateway(cluster, cleanup):
    try:
        from gateway import Gateway
    except ImportError as error:
        print(f"{error}, so no client will use the gateway")
        return None
    return cleanup.enter_context(contextlib.closing(Gateway(cluster)))


def read_backup(binary, recording, place, t0, t1):
    """A backup is a read of everything, made while the command ran, and is judged as one."""
    folder = f"{place}-restored"
    subprocess.run([binary, "restore", "--from", place, "--dir", folder, "--shards", "2"], check=True, capture_output=True)
    up = bring_up(binary, folder)
    try:
        pipe = Pipe(Program(binary, f"{folder}/cluster.toml"), None, 30)

        def ask(work, op, **fields):
            request = {"op": op, **fields}
            answer = pipe.exchange(request)
            recording.recorder.write(work=work, t0=t0, t1=t1, req=request, ans=answer, copy=True)
            if not answer["ok"]:
                recording.recorder.note("trouble", what=f"the restored cluster answered {answer} to {request}")
            return answer

        recording.places.read_all(ask)
        pipe.close()
    finally:
        up.terminate()
        up.wait()
