"""A valid rename must not get the definite error `invalid` when the directory has about 700
partitions on one shard.

Two directories have 400 partitions each, in two volumes. One is renamed into the other, which the
documents allow (up to 964 holders). A rename of that one is then `invalid`. `overloaded` would be
right, or success. CONTROL=1 gives each 100 partitions.
"""

from harness.case import CONTROL, main
from harness.cluster import ONE_OF_EACH, Launched

PARTITIONS = 100 if CONTROL else 400


def scenario():
    with Launched(*ONE_OF_EACH) as cluster:
        ask = cluster.client(timeout=10)
        for volume in "ab":
            ask.mkdirs(f"/{volume}/big")
            cluster.spread(f"/{volume}/big", PARTITIONS)
        moved = ask.rename("/a/big", "/b/big/inner")
        answers = [ask.rename("/b/big", "/b/renamed"), ask("quota_set", path="/b", names=10), ask("delete", path="/b")]
        errors = [answer.get("error", "ok") for answer in [moved, *answers]]
        return (
            "invalid" in errors,
            "the rename between volumes gave {}; then a rename gave {}, quota_set gave {}, "
            "and a delete of the volume, which is not empty, gave {}".format(*errors),
        )


main(scenario)
