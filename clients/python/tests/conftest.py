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

    def start(self):
        self.spawn("up", "--tls", "--dir", self.folder)
        self.run("certs", "gateway")
        self.run("certs", "client", "shop", "--volume", "acme")
        self.run("mkdir", "/acme")
        self.addresses = [self.spawn("gateway", "--listen", "127.0.0.1:0") for _ in range(2)]
        self.gateways = self.processes[1:]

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
def cluster(tmp_path):
    cluster = Cluster(tmp_path)
    try:
        cluster.start()
        yield cluster
    finally:
        cluster.stop()


@pytest.fixture
def files(cluster):
    tls = gridlog.Tls(cluster.folder / "certs/ca.pem", cluster.folder / "certs/shop.pem")
    with gridlog.Client(cluster.addresses, tls=tls, timeout=LONG) as client:
        yield client
