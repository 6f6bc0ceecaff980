"""Puts a TCP proxy in front of every node, which can delay the bytes from one address to another."""

import mmap
import subprocess
from pathlib import Path
from typing import Any

from .case import need, shell

SOURCE = Path(__file__).with_suffix(".c")


class Delays:
    """For `Hosts` on 127.0.1.N. Make it before the nodes start. The name `client` stands for all clients."""

    def __init__(self, cluster: Any) -> None:
        self.cluster, program, table = cluster, cluster.path("delays"), cluster.path("delays.ms")
        shell("cc", "-D_GNU_SOURCE", "-O1", "-pthread", "-o", program, SOURCE)
        with open(table, "w+b") as file:
            file.truncate(2 << 16)
            self.table = memoryview(mmap.mmap(file.fileno(), 0)).cast("H")
        words: list[str] = []
        self.slowed: set[int] = set()
        for name, node in cluster.members.items():
            host, port = node["address"].split(":")
            cluster.flags[name] = [*cluster.flags.get(name, []), "--listen", f"{host}:{int(port) + 1000}"]
            words += [host, port]
        process = cluster.spawn(table, *words, program=program, stdout=subprocess.PIPE)
        need(process.stdout.readline(), "the proxies did not start")

    def number(self, name: str) -> int:
        return 0 if name == "client" else int(self.cluster.host[name].rsplit(".", 1)[1])

    def towards(self, sources: list[str], targets: list[str], milliseconds: int) -> None:
        for index in (self.number(a) << 8 | self.number(b) for a in sources for b in targets):
            self.table[index] = milliseconds
            self.slowed.add(index)

    def between(self, these: list[str], those: list[str], milliseconds: int) -> None:
        self.towards(these, those, milliseconds)
        self.towards(those, these, milliseconds)

    def end(self) -> None:
        while self.slowed:
            self.table[self.slowed.pop()] = 0
