"""Tenants' keys, and the loads of a greedy tenant and a quiet one."""

import base64
import importlib
import itertools
import json
import os
import subprocess
import threading
import time
import urllib.request
from collections.abc import Iterable
from typing import Any

import grpc

from .case import need, now, shell
from .languages import gridlog

pb = importlib.import_module(".v1.namespace_pb2", gridlog.__name__)
namespace_pb2_grpc = importlib.import_module(".v1.namespace_pb2_grpc", gridlog.__name__)


def b64(data: bytes) -> str:
    return base64.b64encode(data).decode()


def tenant(cluster: Any, name: str, *volumes: str) -> None:
    """Makes the volumes, and a certificate for them alone."""
    volumes = volumes or (name,)
    for volume in volumes:
        cluster.run("mkdir", f"/{volume}")
    cluster.run("certs", "client", name, *(f"--volume=/{volume}/" for volume in volumes))


def sign(cluster: Any, file: str, uris: list[str], seconds: int = 86400) -> None:
    """Has openssl make `file`.pem with the cluster's authority, as docs/security.md allows."""
    certs, work = f"{cluster.dir}/certs", cluster.path(f"signing-{file}")
    os.mkdir(work)
    names = ",".join(f"URI:{uri}" for uri in uris)
    with open(f"{work}/ca.cnf", "w") as config:
        config.write("[ca]\ndefault_ca=it\n[it]\ndatabase=index\nnew_certs_dir=.\nrand_serial=yes\ndefault_md=sha256\n")
        config.write("policy=any\nx509_extensions=more\n[any]\ncommonName=supplied\n")
        config.write(f"[more]\nextendedKeyUsage=clientAuth\nsubjectAltName={names}\n")
    open(f"{work}/index", "w").close()
    start, end = (time.strftime("%y%m%d%H%M%SZ", time.gmtime(time.time() + it)) for it in (-60, seconds))
    request = "req -new -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout key -out request -subj /CN=holder"
    shell("openssl", *request.split(), cwd=work)
    signing = f"ca -batch -notext -config ca.cnf -in request -startdate {start} -enddate {end}"
    signed = shell("openssl", *signing.split(), "-cert", f"{certs}/ca.pem", "-keyfile", f"{certs}/ca.key", cwd=work)
    with open(f"{certs}/{file}.pem", "w") as pem:
        pem.write(signed + open(f"{work}/key").read())


def channel(cluster: Any, address: str, name: str, certs: str | None = None) -> Any:
    certs = certs or f"{cluster.dir}/certs"
    authority, own = (open(f"{certs}/{file}.pem", "rb").read() for file in ("ca", name))
    options = [("grpc.ssl_target_name_override", "gateway.gridlog"), ("grpc.use_local_subchannel_pool", 1)]
    return grpc.secure_channel(address, grpc.ssl_channel_credentials(authority, own, own), options)


def stub(cluster: Any, address: str, name: str, certs: str | None = None) -> Any:
    return namespace_pb2_grpc.NamespaceStub(channel(cluster, address, name, certs))


def fetch(address: str, path: str) -> str:
    return urllib.request.urlopen(f"http://{address}{path}", timeout=20).read().decode()


def metric(address: str, name: str) -> float:
    lines = fetch(address, "/metrics").splitlines()
    return sum(float(it.split()[-1]) for it in lines if it.startswith(f"gridlog_{name}{{"))


def flood(
    cluster: Any, name: str, requests: Iterable[Any], in_flight: int = 256, timeout: int = 10, flush: bool = False
) -> dict[str, int]:
    """Sends the requests through one `gridlog pipe`, and returns how many had each outcome."""
    streams = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    pipe = cluster.spawn("--as", name, "pipe", "--in-flight", in_flight, "--timeout", timeout, **streams)

    def write() -> None:
        for request in requests:
            pipe.stdin.write((request if isinstance(request, str) else json.dumps(request)) + "\n")
            if flush:
                pipe.stdin.flush()
        pipe.stdin.close()

    threading.Thread(target=write, daemon=True).start()
    outcomes: dict[str, int] = {}
    for line in pipe.stdout:
        outcome = "ok" if line.startswith('{"ok":true') else json.loads(line).get("error", "ok")
        outcomes[outcome] = outcomes.get(outcome, 0) + 1
    return outcomes


class Quiet:
    """A tenant that makes a file and reads it, ten times a second, within a `with` block."""

    def __init__(self, cluster: Any, name: str) -> None:
        self.client, self.name = cluster.client("--as", name), name
        self.waits: list[float] = []
        self.errors: dict[str, int] = {}
        self.is_running = True
        need(self.client("stat", path=f"/{name}")["ok"], "the quiet tenant is not served")
        self.thread = threading.Thread(target=self.run, daemon=True)

    def __enter__(self) -> "Quiet":
        self.thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self.is_running = False
        self.thread.join()

    def run(self) -> None:
        while self.is_running:
            path = f"/{self.name}/{time.time_ns()}"
            for op in "create", "stat":
                began = now()
                answer = self.client(op, path=path)
                self.waits.append(now() - began)
                if not answer["ok"]:
                    self.errors[answer["error"]] = self.errors.get(answer["error"], 0) + 1
                    break
            time.sleep(0.1)

    def __str__(self) -> str:
        waits = sorted(self.waits)
        median, worst = waits[len(waits) // 2], waits[-1]
        return f"{len(waits)} requests, median {median * 1e3:.0f} ms, worst {worst * 1e3:.0f} ms, errors {self.errors}"


def keep_calling(channel: Any, method: str, requests: Iterable[Any], in_flight: int, seconds: float) -> dict[str, int]:
    """Keeps so many calls in flight at a gateway, and returns how many had each outcome."""
    call, room = channel.unary_unary(f"/gridlog.v1.Namespace/{method}"), threading.Semaphore(in_flight)
    encoded, end = itertools.cycle([it.SerializeToString() for it in requests]), now() + seconds
    outcomes: dict[str, int] = {}

    def count(done: Any) -> None:
        error = done.exception() and dict(done.trailing_metadata() or ()).get("gridlog-error", "no trailer")
        outcomes[error or "ok"] = outcomes.get(error or "ok", 0) + 1
        room.release()

    while room.acquire() and now() < end:
        call.future(next(encoded), timeout=10).add_done_callback(count)
    for _ in range(in_flight - 1):
        room.acquire()
    return outcomes
