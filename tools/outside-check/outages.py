"""Tries what the guarantees say of particular outages: what still serves, and what must stop."""

import contextlib
import itertools
import json
import signal
import tempfile

from cluster import Cluster, wait_for
from faults import RECOVERY_SECONDS
from history import is_settled
from interface import Expectations
from program import Pipe


@contextlib.contextmanager
def small_cluster(t, layout):
    with tempfile.TemporaryDirectory() as folder:
        cluster = Cluster(t.binary, f"{folder}/cluster", ["--lanes", "1", *layout.split()], can_cut=False)
        with contextlib.closing(cluster):
            recovers(t, cluster)
            t.holds(ask(cluster, "mkdir", path="/v")["ok"], f"{layout} does not serve")
            yield cluster


def recovers(t, cluster):
    t.holds(cluster.wait_until_whole(RECOVERY_SECONDS), f"not whole: {[n for n in cluster.nodes.values() if n['waiting']]}")


def ask(cluster, op, patience=RECOVERY_SECONDS, **fields):
    with contextlib.closing(Pipe(cluster.program, None, patience)) as pipe:
        return pipe.exchange({"op": op, **fields})


def serves(t, cluster, despite, volume="/v"):
    write, read = ask(cluster, "set_attr", path=volume), ask(cluster, "stat", path=volume)
    t.holds(write["ok"] and read.get("version") == write["version"], f"despite {despite}: {write}, {read}")


def is_silent(t, cluster, why):
    for op in ("stat", "set_attr"):
        answer = ask(cluster, op, patience=3, path="/v")
        t.holds(not is_settled(answer), f"although {why}, {op} gave {answer}")


def restart(cluster, names):
    for name in names:
        cluster.start(name)


def whole_columns_vote(t):
    """Grids with Q = R serve without any R - 1 acceptors, and a leader."""
    for layout, losses in [("--grid 2x2 --write-quorum 2", [["0-0"], ["1-1"]]),
                           ("--grid 3x3 --write-quorum 3", [["0-0", "1-1"], ["2-0", "2-2"], ["0-0", "0-1", "1-1", "1-2"]])]:
        with small_cluster(t, layout) as cluster:
            for seats in losses:
                dead = [cluster.status["leader"], *(f"acceptor-{seat}" for seat in seats)]
                cluster.kill(dead)
                serves(t, cluster, f"the loss of {dead} from {layout}")
                restart(cluster, dead)
                recovers(t, cluster)


def reads_need_no_leader(t, cluster):
    cluster.send(cluster.named("leader"), signal.SIGSTOP)
    answer = ask(cluster, "stat", path="/v")
    t.holds(answer["ok"], f"with the leaders frozen, a read gave {answer}")
    cluster.send(cluster.named("leader"), signal.SIGCONT)
    recovers(t, cluster)


def a_dead_shard_stops_only_its_own(t, cluster):
    for shard, other in itertools.permutations([0, 1]):
        ask(cluster, "mkdir", path=f"/on{other}")
        ask(cluster, "create", path=f"/on{other}/f")
        cluster.program.run("volume", "move", f"on{other}", other)
        recovers(t, cluster)
        dead = [name for name in cluster.named("replica") if cluster.nodes[name]["shard"] == shard]
        cluster.kill(dead)
        serves(t, cluster, f"the loss of shard {shard}", f"/on{other}/f")
        restart(cluster, dead)
        recovers(t, cluster)


def folders_are_guarded(t, cluster):
    def is_refused(name, folder, reason):
        said = cluster.program.run("node", "--name", name, "--data", cluster.folder / folder, timeout=30)
        t.holds(said.returncode != 0 and reason in said.stderr, f"{name} in the folder of {folder}: {said.stderr}")

    is_refused("acceptor-0-0", "acceptor-0-0", "locked")
    cluster.kill(["acceptor-0-0", "acceptor-0-1"])
    is_refused("acceptor-0-0", "acceptor-0-1", "belongs to")
    restart(cluster, ["acceptor-0-0", "acceptor-0-1"])
    recovers(t, cluster)


def restarts_wait_for_all_or_a_word(t, cluster):
    *back, late = acceptors = cluster.named("acceptor")
    cluster.send(acceptors, signal.SIGSTOP)  # So that none sees another die, and takes the third for its partner.
    cluster.kill(acceptors)
    cluster.forget(acceptors)
    restart(cluster, back)
    is_silent(t, cluster, f"all acceptors had rebooted and {late} was still down")
    says = lambda: any(late in json.dumps(node["waiting"]) for node in cluster.look().values())
    t.holds(wait_for(says, RECOVERY_SECONDS), f"status does not say that it waits for {late}")
    t.holds(cluster.program.run("vouch", *back).returncode == 0, "vouch failed")
    serves(t, cluster, f"the loss of {late}, after vouch")
    cluster.start(late)
    recovers(t, cluster)


def an_expired_session_never_runs(t, cluster):
    t.holds(cluster.program.run("settings", "set", "session-ttl", "3s").returncode == 0, "settings set failed")
    cluster.close()
    restart(cluster, cluster.nodes)
    recovers(t, cluster)
    identity = {"client": ask(cluster, "open_session")["client"], "seq": 1}
    first = ask(cluster, "create", path="/v/once", **identity)
    ask(cluster, "delete", path="/v/once")
    # Asking would renew the session, so a lease of twice its term tells the log's time instead.
    ask(cluster, "create", path="/v/clock")
    ask(cluster, "lease_acquire", path="/v/clock", ttl_ms=6000)
    wait_for(lambda: not ask(cluster, "stat", path="/v/clock").get("lease"), RECOVERY_SECONDS)
    again, after = ask(cluster, "create", path="/v/once", **identity), ask(cluster, "stat", path="/v/once")
    t.holds(first["ok"] and (again.get("error"), after.get("error")) == ("session_expired", "not_found"), f"{first}, {again}, {after}")


def too_many_empty_disks_stop_it(t, cluster):
    emptied = cluster.named("acceptor")[:2]
    cluster.kill(emptied)
    for name in emptied:
        cluster.wipe(name)
    restart(cluster, emptied)
    is_silent(t, cluster, "two disks of three were empty")
    cluster.program.run("vouch", "--only-copy", *emptied)
    is_silent(t, cluster, "empty disks cannot be vouched for")
    t.holds(any(node["waiting"] for node in cluster.look().values()), "status does not say that the cluster has stopped")


def run(binary):
    t = Expectations(binary)
    whole_columns_vote(t)
    with small_cluster(t, "--shards 2") as cluster:
        for part in (reads_need_no_leader, a_dead_shard_stops_only_its_own, folders_are_guarded,
                     restarts_wait_for_all_or_a_word, an_expired_session_never_runs, too_many_empty_disks_stop_it):
            part(t, cluster)
    return t.report("outages")
