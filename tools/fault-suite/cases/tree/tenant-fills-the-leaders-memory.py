"""A tenant with two volumes, and about 3 MB of data, must not take the leader past its stated
memory.

It sends only mkdir, create and rename. Each rename of a split directory splits the target's
ancestors, and renames can nest them far beyond 4,096 bytes of path. The planner then keeps each
one's whole path, several times over. CONTROL=1 makes the same directories and renames, but nothing
is large enough to be split.
"""

from harness.case import CONTROL, exceeds, main, within
from harness.cluster import ONE_OF_EACH, Launched
from harness.load import long_names
from harness.programs import peak_mib, resident_mib

PROMISED, ENOUGH = 128, 3000  # MiB. docs/memory.md, "The most memory that a node takes"
ROUNDS = 60


def scenario():
    with Launched(*ONE_OF_EACH, "--tls") as cluster:
        admin = cluster.client(timeout=20)
        admin.mkdirs("/a"), admin.mkdirs("/b")
        cluster.run("certs", "client", "tenant", "--volume", "a", "--volume", "b")
        ask = cluster.client("--as", "tenant", timeout=60)
        leader = cluster.pid("leader-0")
        before = peak_mib(leader)

        ask.mkdirs("/a/big")
        for path in long_names("/a/big", 1 if CONTROL else 300):
            ask.must("create", path=path)
        targets = ["/b/top0" + "/d" * 1000] + [f"/b/top{n}" + f"/{'n' * 255}" * 15 for n in range(1, ROUNDS + 1)]
        for target in targets:
            ask.mkdirs(target)
        source, refused = "/a/big", None
        for number, target in enumerate(targets):
            answer = ask.rename(source, f"{target}/x")
            if not answer["ok"]:  # Refusing such a rename is one way to be safe.
                refused = answer["error"]
                break
            source = f"/b/top{number}"

        peak = 0

        def is_over():
            nonlocal peak
            peak = max(peak, peak_mib(leader) or 0)
            return peak > ENOUGH or not peak_mib(leader)

        within(40, is_over)
        left = resident_mib(leader)
        return exceeds(peak, PROMISED) or not left, (
            f"the leader went from {before} MiB to a peak of {peak} MiB, and has {left} now (promised at most "
            f"{PROMISED}){f'; a rename was refused as {refused}' if refused else ''}"
        )


main(scenario)
