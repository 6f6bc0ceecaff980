"""A name server of the case's own, and a Go program that makes one `Stat` with the default timeout."""

import socket
import threading
from typing import Any

from .case import shell

GO = """package main

import (
	"context"
	"fmt"
	"os"

	"gridlog"
)

func main() {
	client, err := gridlog.New(gridlog.Config{Gateways: os.Args[1:]})
	if err == nil {
		_, err = client.Stat(context.Background(), "/")
	}
	if err != nil {
		fmt.Println(err)
		return
	}
	fmt.Println("ok")
}
"""


class NameServer:
    """The namespace's only one. It gives every name 127.0.0.1 after `delay`, or is silent if that is None."""

    def __init__(self, cluster: Any, delay: float | None) -> None:
        self.asked: list[str | None] = []
        self.delay, self.socket = delay, socket.socket(type=socket.SOCK_DGRAM)
        self.socket.bind(("127.0.0.53", 53))
        for name, text in {"resolv.conf": "nameserver 127.0.0.53\n", "hosts": "127.0.0.1 localhost\n"}.items():
            with open(cluster.path(name), "w") as file:
                file.write(text)
            shell("mount", "--bind", file.name, f"/etc/{name}")
        threading.Thread(target=self.serve, daemon=True).start()

    def serve(self) -> None:
        while True:
            query, asker = self.socket.recvfrom(512)
            end, record = query.index(0, 12), b""
            self.asked.append({1: "A", 16: "TXT", 28: "AAAA"}.get(query[end + 2]))
            if query[end + 2] == 1:
                record = b"\xc0\x0c\0\1\0\1\0\0\0\x1e\0\4" + bytes([127, 0, 0, 1])
            head = query[:2] + b"\x81\x80\0\1\0" + bytes([bool(record)]) + bytes(4)
            if (delay := self.delay) is not None:
                threading.Timer(delay, self.socket.sendto, [head + query[12 : end + 5] + record, asker]).start()
