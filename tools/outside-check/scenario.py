"""One layout under load and faults, from formatting it to restoring its backup."""

import json
import subprocess
from pathlib import Path

from cluster import Cluster, bring_up, prepare_network
from faults import Faults
from program import Pipe, Program
from recording import Recording

LAYOUTS = {
    "default": [],
    "plain": ["--plain"],
    "shards-tls": ["--shards", "3", "--tls"],
    "grid": ["--grid", "3x2", "--shards", "2", "--unbatchers", "0"],
}
WORKLOAD = Path(__file__).resolve().parents[2] / "workloads/larchmont.toml"


def run(options):
    if options.own_network:
        prepare_network()
    folder = Path(options.dir) / options.layout
    cluster = Cluster(options.gridlog, folder, [*LAYOUTS[options.layout], "--lanes", "2"], options.own_network)
    bench = None
    try:
        if options.lie_about_disks:
            cluster.node_args = ["--trust-disk"]
        load = ["bench", "--workload", WORKLOAD, "--files", 20_000, "--connections", 8, "--threads", 1]
        cluster.program.run(*load, "--load-only").check_returncode()
        recording = Recording(cluster.program, f"{folder}.jsonl")
        with open(folder / "bench.log", "w") as log:
            bench = cluster.program.spawn(*load, "--rate", options.rate, "--seconds", options.seconds, "--json", stderr=log)
        cluster.wait_until_whole(30)
        faults = Faults(cluster, recording)
        faults.run(options.seconds, options.only)
        recording.finish()
        note_bench(recording.recorder, bench)
    finally:
        if bench:
            bench.kill()
        cluster.close()
    if faults.backup:
        read_backup(options.gridlog, recording, *faults.backup)


def note_bench(recorder, bench):
    report = bench.communicate(timeout=90)[0]
    wrong = json.loads(report)["wrong"] if report else None
    recorder.note("bench", status=bench.returncode, wrong=wrong)
    if wrong != 0 or bench.returncode != 0:
        recorder.note("trouble", what=f"the background load ended with status {bench.returncode} and {wrong} wrong answers")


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
