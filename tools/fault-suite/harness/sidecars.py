"""A cluster with many sidecars that never run, so that a case can speak in all their names."""

from . import wire
from .cluster import ONE_OF_EACH, Hosts


class AbsentSidecars(Hosts):
    def __init__(self, count, **settings):
        roles = "batcher leader proxy acceptor replica".split() + ["sidecar"] * count
        hosts = [f"127.0.1.{number} {role}" for number, role in enumerate(roles, 1)]
        super().__init__(*ONE_OF_EACH, "--tls", hosts=hosts, settings=settings)
        self.sidecars = self.named("sidecar")
        for name in self.sidecars:
            del self.members[name]

    def start_servers(self):
        self.start_all(ready=lambda: self.once("stat", path="/")["ok"])
        self.run("settings", "set", "auto-split", "paused")  # Only a later membership names the log.

    def call(self, server):
        """Returns the membership, and a link to this server under each sidecar's ID."""
        address, certs = self.members[server]["address"], f"{self.dir}/certs"
        callee = wire.Line(address, certs, self.sidecars[0])
        members = callee.membership()
        ids = {name: members.names[name] for name in self.sidecars}
        return members, {node: wire.Line(address, certs, name, node, callee) for name, node in ids.items()}
