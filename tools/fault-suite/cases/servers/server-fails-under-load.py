"""Servers fail under a load that makes them beat. No answer may be wrong, no write lost, and service must return.

The one that leads is killed, stopped and frozen in turn. With POWER=1 it loses power instead, and then all three do.
The outside check must accept its record. CONTROL=1 has no fault.
"""

import os
import signal
import subprocess
import sys
import time

from harness.case import CONTROL, main, need, say, short, wait_for, within
from harness.load import bench, loaded
from harness.programs import PROGRAM
from harness.servers import Servers
from harness.writers import Writers

CHECK = [sys.executable, "tools/outside-check/run"]
POWER = os.environ.get("POWER") == "1"
LOAD = "[clients]\nconnections = 16\n"


def strike(cluster, fault):
    """Returns the servers that are down, and how to bring one back."""
    host = cluster.host[cluster.leader()]
    if fault == "freeze":
        cluster.send_signal(signal.SIGSTOP, host)
        return [host], lambda it: cluster.send_signal(signal.SIGCONT, it)
    if fault in ("kill", "stop"):
        cluster.stop(host, how=signal.SIGKILL if fault == "kill" else signal.SIGTERM)
        return [host], cluster.start_server
    hosts = cluster.servers if fault == "blackout" else [host]
    cluster.cut_power(*hosts)
    return hosts, lambda it: cluster.start_server(it, after_reboot=True)


def scenario():
    with Servers() as cluster:
        cluster.give_own_disks(3000)
        cluster.start_servers()
        flags = loaded(cluster, LOAD, volumes=4)[2:]
        record = cluster.path("record.jsonl")
        recording = ["record", "--gridlog", PROGRAM, "--config", cluster.config, "--seconds", 300, "--out", record]
        recorder = cluster.spawn(*CHECK[1:], *recording, program=CHECK[0], stderr=subprocess.PIPE)
        need(recorder.stderr.readline().startswith("recording"), "the outside check did not start")
        writers = Writers(cluster)
        beats = lambda: sum(it.get("counts", {}).get("rounds_on_the_beat", 0) for it in cluster.nodes().values())
        for fault in [] if CONTROL else ["power cut", "blackout"] if POWER else ["kill", "stop", "freeze"]:
            before, load = beats(), bench(cluster, LOAD, *flags, "--rate", 120_000, "--seconds", 60)
            wait_for(30, lambda before=before: beats() > before + 500, "no member beats")
            down, bring_back = strike(cluster, fault)
            if len(down) == 1 and not writers.are_served(20):
                return True, f"two servers did not serve after a {fault} of the third"
            for host in down:
                bring_back(host)
            time.sleep(1)
            load.kill()
            if not (within(60, cluster.is_well) and writers.are_served(30)):
                return True, f"after a {fault}, `health` gives {cluster.health()}"
        recorder.terminate()
        wrong = writers.finish()
        need(recorder.wait(120) == 0, f"the recording failed: {short(recorder.stderr.read())}")
        judged = subprocess.run([*CHECK, "check", record, "--gridlog", PROGRAM], text=True, capture_output=True)
        say(judged.stdout, judged.stderr)
        agree, said = cluster.outcome("verify")
        if wrong or judged.returncode != 0 or not agree:
            return True, f"{wrong[:3]}; the outside check said {short(judged.stdout)}, and verify said {short(said)}"
        return False, f"all {len(writers.acknowledged)} acknowledged files are there, and the record holds"


main(scenario)
