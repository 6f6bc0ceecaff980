"""Release 0.2.0 fills a shard with what it did not count: many volumes, and short names that are collected.

After an upgrade the stricter count puts the shard over its limit. It must still open, serve reads and take
deletes, a small volume must go on, and the deletes must make room again.

STREAMS=1 fills it with large records and deleted streams. A shard that mixes this release with the last must
also agree on a delete and on `stream forget`. CONTROL=1 upgrades to the last release instead.
"""

import json
import os

from harness.case import CONTROL, main, need, within
from harness.releases import NEW, OLD, Stopped

LIMIT_MIB = 32
LONG_NAME = "jobs/" + "n" * 100


def upgrade(cluster, new):
    cluster.restart_with(new)
    need(not CONTROL or cluster.give(new, "upgrade", "finish")[0], "the last release did not reach its format")


def files(cluster, new):
    def for_volumes(op):
        lines = "".join(json.dumps(dict(op=op, path=f"/tenant-{n}")) + "\n" for n in range(3000))
        return cluster.run("pipe", "--in-flight", 256, input=lines).count('"ok":true') == 3000

    need(for_volumes("mkdir"), "a volume was refused")
    for path in "/big", "/big/tree", "/small":
        cluster.run("mkdir", path)
    need(cluster.ask("collect_set", path="/big", on=True)["ok"], "collection was refused")
    parts = ([f"/big/tree/{part}/{d}/{f}" for d in range(50) for f in range(1000)] for part in range(100))
    need(not all(cluster.load(it, must=False) for it in parts), "the shard did not fill")
    upgrade(cluster, new)
    yield "a read", cluster.ask("stat", path="/big/tree/0/0/0")["ok"]
    yield "a small volume's create", cluster.ask("create", path="/small/file")["ok"]
    cluster.ask("create", path="/small/large", size=1 << 50), cluster.ask("quota_set", path="/big", bytes=1 << 49)
    exchange = cluster.ask("rename", **{"from": "/small/large", "to": "/big/tree/0/0/0"}, exchange=True)
    yield "judging quota before space", exchange.get("error") == "quota_exceeded"
    yield "deleting the volumes", for_volumes("delete")
    yield "turning collection off", cluster.ask("collect_set", path="/big", on=False, force=True)["ok"]
    yield "deleting the files", cluster.ask("delete", path="/big/tree", recursive=True)["ok"]
    yield "a create afterwards", within(60, lambda: cluster.ask("create", path="/big/again")["ok"])


def streams(cluster, new):
    def append(name, lines="first\n"):
        return cluster.attempt("stream", "append", name, input=lines)

    def use_long_name():
        position = append(LONG_NAME).stdout.strip()
        cluster.run("stream", "delete", LONG_NAME)
        return position

    need(use_long_name() == "0", "the first append failed")
    need(append("big/blocks", ("x" * 65536 + "\n") * 20 * LIMIT_MIB).returncode, "the shard did not fill")
    upgrade(cluster, new)
    cluster.install(OLD, cluster.named("replica")[0])
    cluster.wait_until_well()
    yield "a delete on a mixed shard", use_long_name() == "1"
    yield "forgetting on a mixed shard", cluster.give(new, "stream", "forget", "jobs") == (True, "1")
    yield "`verify` on a mixed shard", cluster.give(new, "verify")[0]
    cluster.roll(new)
    yield "a read", cluster.attempt("stream", "read", "big/blocks", "--count", 1).stdout.startswith("0\tx")
    yield "a delete", cluster.attempt("stream", "delete", "big/blocks").returncode == 0
    yield "an append afterwards", within(60, lambda: append("big/again").returncode == 0)
    if not CONTROL:
        need(cluster.give(new, "upgrade", "finish")[0], "the upgrade was refused")
        yield "a delete in the new format", use_long_name() == "2"
        yield "forgetting", cluster.give(new, "stream", "forget", "jobs") == (True, "1")
        yield "going on after a forgotten stream", use_long_name() == "3"


def scenario():
    is_streams, new = os.environ.get("STREAMS") == "1", OLD if CONTROL else NEW
    with Stopped("--replicas 3" + " --machine stream" * is_streams) as cluster:
        cluster.tune(memory_limit_mib=LIMIT_MIB, journal_floor_kib=None)
        # `gridlog health` warns of a full shard.
        cluster.is_well = lambda: cluster.is_whole() and cluster.serve(*cluster.named("replica"), seconds=0)
        cluster.start_all()
        for what, has_worked in (streams if is_streams else files)(cluster, new):
            if not has_worked:
                return True, f"{what} failed"
        agree, said = cluster.give(new, "verify")
        return not agree, f"the full shard served, and took deletes; `verify` said: {said}"


main(scenario)
