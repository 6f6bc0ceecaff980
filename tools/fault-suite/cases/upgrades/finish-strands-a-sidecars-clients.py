"""Clients of both releases use a sidecar through `upgrade finish`, and then through a restart of every server.

No request may fail. Afterwards each must still use the sidecar, except the old release's administrator. Its proof would
never lapse, so it must be served by the other batchers.
"""

from harness.case import main, need, within
from harness.releases import NEW, OLD, Releases, Steady

HOSTS = [*(f"127.0.1.{number} {zone}" for number, zone in enumerate("abc", 1)), "127.0.1.7 a sidecar"]
CLIENTS = {"old-admin": OLD, "old-tenant": OLD, "new-tenant": NEW, "new-admin": NEW}


def scenario():
    with Releases("", HOSTS) as cluster:
        cluster.start_all()
        clients = {}
        for name, program in CLIENTS.items():
            rights = (
                ["admin", name] if "admin" in name else ["client", name, f"--volume={name}-a", f"--volume={name}-b"]
            )
            cluster.run("certs", *rights)
            clients[name] = Steady(cluster.client("--as", name, timeout=60, program=program), name)
        cluster.roll(NEW)
        need(cluster.give(NEW, "upgrade", "finish")[0], "the upgrade did not finish")
        cluster.roll(NEW)
        for name, client in clients.items():
            client.go_on()
            if failure := client.finish():
                return True, f"{name}: {failure}"

        def uses_sidecar(client):
            before = cluster.node("sidecar-0")["counts"].get("writes_admitted", 0)
            for _ in range(20):
                client.must("set_attr", path=f"{client.volumes[1]}/0", size=0)
            return cluster.node("sidecar-0")["counts"].get("writes_admitted", 0) >= before + 20

        old_admin = clients.pop("old-admin")
        away = [name for name, it in clients.items() if not within(40, lambda it=it: uses_sidecar(it))]
        if uses_sidecar(old_admin):
            return True, "the sidecar still speaks for an administrator whose proof has no time"
        return bool(away), f"no request failed, and these others have left the sidecar: {away}"


main(scenario)
