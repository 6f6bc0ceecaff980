"""A cluster rolls forward to a new release, back, and forward again. The upgrade is then finished
while the leader is killed. Clients and a gateway of the old release run throughout.

No request may fail, and the outside check must accept its record. The stand-in's new message, record, result and
snapshot must appear only after `upgrade finish`, and the new result from one position on. Last, every
host restarts, and so reads them from its disk.

CONTROL=1 makes the same restarts with the old release alone.
"""

import random
import subprocess
import sys
import time

from harness.case import CONTROL, main, need, say, short, wait_for
from harness.languages import gridlog
from harness.releases import IS_TO_NEXT, NEW, NEW_FORMAT, NEW_VERSIONS, OLD, Releases, Steady

CHECK = [sys.executable, "tools/outside-check/run"]


def through_gateway(cluster):
    tls = gridlog.Tls(f"{cluster.dir}/certs/ca.pem", f"{cluster.dir}/certs/admin.pem")
    files = gridlog.Client([cluster.gateway()[0]], tls=tls, timeout=30)

    def call(op, **fields):
        paths = [fields.pop(key) for key in ("path", "from", "to") if key in fields]
        result = getattr(files, op)(*paths, **fields)
        if op == "stat":
            return {"ok": True, "id": result.id, "size": result.size}
        return {"ok": True, "id": result, "version": result}

    return call


def novelties(cluster, clients):
    nodes = cluster.nodes().values()
    seen = {
        "message": any(node.get("counts", {}).get("messages_of_format8") for node in nodes),
        "record": cluster.holders(b"RECORD_8", "acceptor"),
        "result": any(client.versions[-1] >= NEW_VERSIONS for client in clients),
        "snapshot": cluster.holders(b"HEADER_8", "replica"),
    }
    return [what for what, is_seen in seen.items() if is_seen]


def finish_while_the_leader_dies(cluster, program):
    """The kill comes as the leader takes the order, or within a few milliseconds of that."""
    leader = cluster.leader()
    finish = cluster.begin(program, "upgrade", "finish")
    has_order = lambda: f"log format {NEW_FORMAT}" in cluster.log(leader) or finish.poll() is not None
    wait_for(60, has_order, "no order", pause=0.0005)
    time.sleep(random.choice([0, 0.002, 0.01]))
    cluster.kill(leader)
    said = finish.communicate(timeout=120)[0]
    cluster.start(leader)
    cluster.wait_until_well()
    return finish.returncode == 0, short(said)


def scenario():
    new = OLD if CONTROL else NEW
    with Releases() as cluster:
        cluster.start_all()
        cluster.run("certs", "gateway")
        record = cluster.path("record.jsonl")
        flags = ["record", "--gridlog", OLD, "--config", cluster.config, "--seconds", 500, "--out", record]
        recorder = cluster.spawn(*CHECK[1:], *flags, program=CHECK[0], stderr=subprocess.PIPE)
        need(recorder.stderr.readline().startswith("recording"), "the outside check did not start")
        clients = [Steady(cluster.client(timeout=30), f"pipe{number}") for number in range(2)]
        clients.append(Steady(through_gateway(cluster), "gateway"))

        for program in (new, OLD, new):
            cluster.roll(program)
        if early := novelties(cluster, clients):
            return True, f"before the upgrade was finished, there was a new {early}"
        is_finished, said = finish_while_the_leader_dies(cluster, new)
        if not is_finished:
            return True, f"`upgrade finish` said: {said}"
        for client in clients:
            client.go_on()
        cluster.checkpoint(*cluster.named("replica"))
        cluster.run("mkdir", "/renews-a-session")
        seen = novelties(cluster, clients)
        cluster.roll(new)

        recorder.terminate()
        if failures := [failure for client in clients if (failure := client.finish())]:
            return True, f"a request failed: {failures[0]}"
        need(len(seen) == (4 if IS_TO_NEXT and not CONTROL else 0), f"of the stand-in's changes, these showed: {seen}")
        by_position = sorted((it for client in clients for it in client.versions), key=lambda it: it % NEW_VERSIONS)
        if by_position != sorted(by_position):
            return True, "an old result came after a new one"
        need(recorder.wait(120) == 0, f"the recording failed: {short(recorder.stderr.read())}")
        judged = subprocess.run([*CHECK, "check", record, "--gridlog", OLD], text=True, capture_output=True)
        say(judged.stdout, judged.stderr)
        agree, said = cluster.give(new, "verify")
        if judged.returncode != 0 or not agree:
            return True, f"the outside check said {short(judged.stdout)}, and verify said {said}"
        return False, f"all {4 * sum(len(it.ids) for it in clients)} requests succeeded, and the record holds"


main(scenario)
