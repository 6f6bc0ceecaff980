"""A directory with a leased file goes to the trash under 0.2.0, and its holder is told `lease_lost`. After
`upgrade finish` it is undeleted. "A subtree comes back from the trash without its leases."

With CONTROL=1 it is deleted after the upgrade.
"""

from harness.case import CONTROL, main, need
from harness.releases import NEW, Stopped


def scenario():
    with Stopped("") as cluster:

        def upgrade():
            cluster.restart_with(NEW)
            need(cluster.give(NEW, "upgrade", "finish")[0], "the upgrade was not finished")
            return cluster.client()

        cluster.start_all()
        ask = cluster.client()
        ask.mkdirs("/v")
        ask.must("trash_set", path="/v", keep_s=3600)
        directory, file = ask.must("mkdir", path="/v/d")["id"], ask.must("create", path="/v/d/f")["id"]
        held = dict(path="/v/d/f", id=file, token=ask.must("lease_acquire", path="/v/d/f", ttl_ms=600_000)["token"])
        if CONTROL:
            ask = upgrade()
        # Release 0.2.0 breaks leases unasked.
        ask.must("delete", path="/v/d", recursive=True, **({"break_leases": True} if CONTROL else {}))
        need(ask("lease_renew", **held).get("error") == "lease_lost", "the lease was not lost")
        if not CONTROL:
            ask = upgrade()
        ask.must("undelete", id=directory, to="/v/d")
        other, holder = (ask("set_attr", **it).get("error", "ok") for it in (dict(path="/v/d/f"), held))
        return (other, holder) != (
            "ok",
            "lease_lost",
        ), f"another's write gave {other}, and the former holder's {holder}"


main(scenario)
