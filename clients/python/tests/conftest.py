"""Real processes with TLS and two gateways. The client may use only /acme."""

import json
import os
import signal
import subprocess
import time
from pathlib import Path

import pytest

import gridlog

PROGRAM = os.environ.get("GRIDLOG", Path(__file__).parents[3] / "target/debug/gridlog")
# How long a test waits for something that must happen.
LONG = 60


def eventually(done):
    deadline = time.monotonic() + LONG
    while not (value := done()):
        assert time.monotonic() < deadline, "it never happened"
        time.sleep(0.01)
    return value


class Cluster:
    def __init__(self, folder: Path):
        self.folder, self.processes = folder, []
        self.env = os.environ | {"GRIDLOG_CONFIG": str(folder / "cluster.toml")}

    def start(self, machine="metadata"):
        self.spawn("up", "--tls", "--dir", self.folder, "--machine", machine)
        self.run("certs", "gateway")
        self.run("certs", "client", "shop", "--volume", "acme")
        if machine == "metadata":
            self.run("mkdir", "/acme")
        self.addresses = [self.spawn("gateway", "--listen", "127.0.0.1:0") for _ in range(2)]
        self.gateways = self.processes[1:]

    def start_without_tls(self, *layout, settings: str = ""):
        """With one gateway. Its host is one on which no other socket will take its port."""
        self.spawn("up", "--dir", self.folder, "--lanes", "1", *layout)
        if settings:
            self.stop()
            config = self.folder / "cluster.toml"
            before, _, after = config.read_text().partition("\n[settings]\n")
            config.write_text(f"{before}\n[settings]\n{settings}\n{after}")
            self.spawn("up", "--dir", self.folder)
        self.run("mkdir", "/acme")
        self.addresses = [self.spawn("gateway", "--listen", "127.0.77.1:0")]
        self.gateways = self.processes[-1:]
        return self

    def stop(self):
        for process in reversed(self.processes):
            process.send_signal(signal.SIGCONT)
            process.terminate()
            process.wait()

    def run(self, *args) -> str:
        return subprocess.check_output([PROGRAM, *args], env=self.env, text=True)

    def spawn(self, *args) -> str:
        """Returns what follows `ready` on the first line of output."""
        # With a lifeline, it exits when this process does, however that happens.
        env, pipe = self.env | {"GRIDLOG_LIFELINE": "1"}, subprocess.PIPE
        process = subprocess.Popen([PROGRAM, *args], env=env, stdin=pipe, stdout=pipe, text=True)
        self.processes.append(process)
        line = process.stdout.readline()
        assert line.startswith("ready")
        return line.removeprefix("ready").strip()

    def kill_leader(self):
        def leaders():
            nodes = json.loads(self.run("status", "--json"))["nodes"]
            return [node["pid"] for node in nodes if node["leading"]]

        os.kill(eventually(leaders)[0], signal.SIGKILL)


@pytest.fixture
def machine():
    return "metadata"


@pytest.fixture
def cluster(tmp_path, machine):
    cluster = Cluster(tmp_path)
    try:
        cluster.start(machine)
        yield cluster
    finally:
        cluster.stop()


@pytest.fixture
def new_cluster(tmp_path):
    """Starts clusters without TLS."""
    clusters = []

    def start(*layout, settings: str = "") -> Cluster:
        clusters.append(Cluster(tmp_path / str(len(clusters))))
        return clusters[-1].start_without_tls(*layout, settings=settings)

    yield start
    for cluster in reversed(clusters):
        cluster.stop()


@pytest.fixture
def files(cluster):
    tls = gridlog.Tls(cluster.folder / "certs/ca.pem", cluster.folder / "certs/shop.pem")
    with gridlog.Client(cluster.addresses, tls=tls, timeout=LONG) as client:
        yield client
