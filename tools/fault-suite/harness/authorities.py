"""Authorities made by openssl, a cluster that uses one, and one `stat` from each client."""

import os
from typing import Any

from .case import shell
from .cluster import ONE_OF_EACH, Hosts
from .languages import gridlog

CA = ["basicConstraints=critical,CA:TRUE", "keyUsage=critical,keyCertSign,cRLSign"]
P256 = ["-algorithm", "EC", "-pkeyopt", "ec_paramgen_curve:P-256"]

GO = """package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"gridlog"
)

func main() {
	security, err := gridlog.LoadTLS(os.Args[2], os.Args[3])
	if err != nil {
		fmt.Println(err)
		return
	}
	client, err := gridlog.New(gridlog.Config{Gateways: []string{os.Args[1]}, TLS: security})
	if err != nil {
		fmt.Println(err)
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Second)
	defer cancel()
	if _, err := client.Stat(ctx, "/acme"); err != nil {
		fmt.Println(err)
		return
	}
	fmt.Println("ok")
}
"""


def authority(folder: str, name: str, extensions: list[str] = CA, issuer: str = "", key: list[str] = P256) -> str:
    """Writes NAME.pem and NAME.key."""
    os.makedirs(folder, exist_ok=True)
    shell("openssl", "genpkey", *key, "-out", f"{folder}/{name}.key")
    signer = ["-CA", f"{issuer}.pem", "-CAkey", f"{issuer}.key"] if issuer else []
    added = [word for it in extensions for word in ("-addext", it)]
    shell("openssl", "req", "-x509", "-config", "/dev/null", "-subj", f"/O=Acme/CN={name}", "-days", "900",
          "-key", f"{folder}/{name}.key", "-out", f"{folder}/{name}.pem", *signer, *added)  # fmt: skip
    return f"{folder}/{name}"


def serve(certs: str, *more: str) -> tuple[Hosts, str]:
    """A cluster whose authority is in `certs`, with /acme, the client `shop` and a gateway."""
    cluster = Hosts(*ONE_OF_EACH, "--tls", "--certs", certs, *more, hosts=["127.0.1.1"])
    cluster.start_all(ready=lambda: cluster.once("stat", path="/")["ok"])
    cluster.run("mkdir", "/acme")
    cluster.run("certs", "client", "shop", "--volume", "acme")
    cluster.run("certs", "gateway")
    return cluster, cluster.gateway()[0]


def python_client(address: str, certs: str, name: str = "shop") -> Any:
    return gridlog.Client([address], tls=gridlog.Tls(f"{certs}/ca.pem", f"{certs}/{name}.pem"), timeout=3)


def python_stat(client: Any) -> str:
    try:
        client.stat("/acme")
        return "ok"
    except gridlog.errors.Error as error:
        return f"{type(error).__name__}: {error}"


def go_stat(program: str, address: str, certs: str, name: str = "shop") -> str:
    return shell(program, address, f"{certs}/ca.pem", f"{certs}/{name}.pem").strip()
