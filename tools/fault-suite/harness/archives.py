"""Archives in a real S3 server on the loopback address, and the runbooks of docs/backup.md."""

import os
import re
import subprocess
import urllib.request
from typing import Any

from .case import need, wait_for
from .programs import PROGRAM, Programs, end, site

PLACE = "s3://vault/prod"
SERVER = os.path.abspath("target/s3-server/bin/minio")


class Bucket:
    """MinIO, with the bucket `vault`. Every command that is started afterwards reaches it, and no other store."""

    def __init__(self) -> None:
        need(os.path.exists(SERVER), "MinIO is missing; run tools/fault-suite/install")
        self.address = f"127.0.0.1:{site.ports()}"
        os.makedirs(site.path("bucket", "vault"))
        for env in os.environ, site.env:
            for name in [it for it in env if it.startswith("AWS_") or "proxy" in it.lower()]:
                del env[name]
            env.update(AWS_ENDPOINT=f"http://{self.address}", AWS_ALLOW_HTTP="true", AWS_REGION="us-east-1")
            env.update(AWS_ACCESS_KEY_ID="dummy", AWS_SECRET_ACCESS_KEY="dummy-secret")
        self.start()

    def start(self) -> None:
        env = dict(MINIO_ROOT_USER="dummy", MINIO_ROOT_PASSWORD="dummy-secret", MINIO_UPDATE="off", MINIO_BROWSER="off")
        command = ["server", "--address", self.address, "--certs-dir", site.path("no-certs"), site.path("bucket")]
        self.server = site.spawn(*command, program=SERVER, env=env)
        wait_for(60, self.is_ready, "MinIO did not start")

    def is_ready(self) -> bool:
        try:
            return bool(urllib.request.urlopen(f"http://{self.address}/minio/health/cluster", timeout=2).status == 200)
        except OSError:
            return False

    def kill(self) -> None:
        end(self.server)


def windows(place: str = PLACE, *flags: str) -> list[tuple[int, int]]:
    """The first and last slots of each window."""
    found = re.findall(r"(?m) (\d+) +(\d+) *$", site.attempt("archive", "status", place, *flags).stdout)
    return [(int(first), int(last)) for first, last in found]


def catch_up(cluster: Any, place: str = PLACE, seconds: float = 60, *flags: str) -> int:
    """Waits until the archive has every write so far, and returns its last slot."""
    present = max(it["replica"]["applied"] for it in cluster.nodes().values() if it.get("replica"))
    stuck = "the archive is stuck"
    last = wait_for(seconds, lambda: [it for it in windows(place, *flags)[-1:] if it[1] > present], stuck, 0.5)
    return int(last[0][1])


def runbook(heading: str) -> list[list[str]]:
    """The lines of each block of commands under a heading of docs/backup.md."""
    section = open("docs/backup.md").read().split(f"# {heading}\n", 1)[1].split("\n## ", 1)[0]
    return [block.splitlines() for block in re.findall(r"(?s)```sh\n(.*?)```", section)]


def type_in(where: Programs, line: str, folder: str, **more: Any) -> subprocess.Popen[str]:
    """Starts a line of a runbook, as an operator's shell would."""
    script = f'gridlog() {{ "{PROGRAM}" "$@"; }}; set -eo pipefail; {line}'
    process: subprocess.Popen[str] = where.spawn("-c", script, program="bash", cwd=folder, **more)
    return process


def follow(where: Programs, line: str, folder: str) -> str:
    """Runs a line of a runbook that must succeed, and returns all that it printed."""
    process = type_in(where, line, folder, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    said = process.communicate(timeout=120)[0]
    need(process.returncode == 0, f"`{line}` failed: {said[-300:]}")
    return said
