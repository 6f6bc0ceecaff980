"""A new client deletes a tree with its own lease, and forces collection off, before and after `upgrade finish`.

Both must succeed on the last release and on this one, from one process that outlives the upgrade and from new ones.

CONTROL=1 does not finish the upgrade.
"""

from harness.case import CONTROL, main, need
from harness.releases import NEW, Releases


def refusals(cluster, client, volume):
    client.must("mkdir", path=volume)
    client.must("collect_set", path=volume, on=True)
    deletes = []
    for path in f"{volume}/a", f"{volume}/b", f"{volume}/c":
        client.must("mkdir", path=path)
        client.must("create", path=f"{path}/lock")
        token = client.must("lease_acquire", path=f"{path}/lock", ttl_ms=600_000)["token"]
        deletes.append({"path": path, "recursive": True, "lease_tokens": [token]})
    answers = [client("delete", **deletes[0]), client("txn", ops=[{"op": "delete", **deletes[1]}])]
    has_broken, said = cluster.give(NEW, "rm", "-r", "--break-leases", deletes[2]["path"])
    answers += [{"ok": has_broken, "message": said}, client("collect_set", path=volume, on=False, force=True)]
    return [answer for answer in answers if not answer["ok"]]


def scenario():
    with Releases("--replicas 2") as cluster:
        cluster.start_all()
        client = cluster.client(timeout=60, program=NEW)
        if refused := refusals(cluster, client, "/old"):
            return True, f"the old release refused {refused}"
        cluster.roll(NEW)
        need(CONTROL or cluster.give(NEW, "upgrade", "finish")[0], "the upgrade was refused")
        refused = refusals(cluster, client, "/new")
        return bool(refused), f"the new release refused {refused or 'nothing'}"


main(scenario)
