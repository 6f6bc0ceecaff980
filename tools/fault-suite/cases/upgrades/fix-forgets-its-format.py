"""The requests whose effect has changed are sent to a cluster that is still in the old format.

They must end alike on the old release, on a shard that mixes the two, and on the new release. The replicas must
agree throughout, and each release must replay the journals that the other has written. After `upgrade finish`
they are sent once more, and a journal that holds both formats is replayed.

CONTROL=1 makes the same restarts with the old release alone.
"""

from harness.case import CONTROL, main, need, say, within
from harness.changed_rules import outcomes
from harness.releases import NEW, OLD, Releases


def replay(cluster, programs):
    """Kills the replicas, starts each with its program, and says what is wrong afterwards."""
    replicas = cluster.named("replica")
    cluster.kill(*replicas)
    for name, program in zip(replicas, programs, strict=True):
        cluster.install(program, name)
    within(90, lambda: cluster.is_well() or not all(map(cluster.is_running, replicas)))
    if ended := [name for name in replicas if not cluster.is_running(name)]:
        return f"{ended[0]} exited: {cluster.last_words(ended[0])}"
    return disagreement(cluster)


def disagreement(cluster):
    agree, said = cluster.give(NEW, "verify")
    return None if agree else f"`verify` said: {said}"


def scenario():
    new = OLD if CONTROL else NEW
    with Releases("--replicas 3") as cluster:
        cluster.tune(journal_floor_kib=None)
        cluster.start_all()
        expected = outcomes(cluster, "old")
        say("\n".join(expected))
        need(not any(it.endswith(" invalid") for it in expected), "a request is malformed")
        cluster.roll(new)
        for name, programs in {"new": [new] * 3, "mixed": [OLD, new, new], "back": [OLD] * 3}.items():
            if wrong := replay(cluster, programs):
                return True, f"before the round `{name}`, {wrong}"
            found = outcomes(cluster, name)
            if odd := [(it, wanted) for it, wanted in zip(found, expected) if it != wanted]:
                return True, f"in the round `{name}`, {odd[0][0]}; on the old release, {odd[0][1]}"
            if wrong := disagreement(cluster):
                return True, f"after the round `{name}`, {wrong}"

        if wrong := replay(cluster, [new] * 3):
            return True, wrong
        need(cluster.give(new, "upgrade", "finish")[0], "the upgrade was refused")
        cluster.program = new
        changed = sum(it != old for it, old in zip(outcomes(cluster, "after"), expected))
        if wrong := replay(cluster, [new] * 3):
            return True, f"after the upgrade, {wrong}"
        return False, f"all {len(expected)} requests ended alike, and {changed} otherwise after the upgrade"


main(scenario)
