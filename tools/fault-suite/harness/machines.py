"""A cluster whose machines each run `gridlog host`, as deploy/systemd/gridlog.service would."""

from typing import Any

from .case import wait_for
from .cluster import Hosts


class Machines(Hosts):
    def __init__(self, *layout: Any, hosts: list[str], **more: Any) -> None:
        super().__init__("--lanes", "1", *layout, hosts=hosts, **more)
        self.first = [line.split()[0] for line in hosts]
        self.services: dict[str, Any] = {}

    def host_flags(self, host: str) -> list[str]:
        return []

    def boot(self, host: str, *flags: str) -> None:
        with open(self.path(f"{host}.log"), "a") as log:
            command = ["host", "--host", host, "--data", f"{self.dir}/{host}", *self.host_flags(host), *flags]
            self.services[host] = self.spawn(*command, stdout=log, stderr=log)

    def boot_all(self) -> None:
        for host in self.first:
            self.boot(host, "--format")
        wait_for(60, self.is_well, "the cluster did not start")

    def halt(self, *hosts: str) -> None:
        for host in hosts:
            self.services[host].terminate()
        for host in hosts:
            self.services.pop(host).wait()

    def nodes_on(self, host: str) -> dict[str, Any]:
        return {name: it for name, it in self.nodes().items() if it["address"].startswith(f"{host}:")}

    def said_by(self, host: str) -> str:
        return open(self.path(f"{host}.log")).read()
