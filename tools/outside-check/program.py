"""The `gridlog` program, as a script sees it."""

import json
import subprocess
import time
import weakref
from dataclasses import dataclass, field, replace

from history import READS, is_settled


@dataclass
class Program:
    binary: str
    config: str
    tenant: str = None
    group: int = None  # The group ID of its processes, by which the firewall knows them.
    clients: weakref.WeakSet = field(default_factory=weakref.WeakSet)  # The processes that run until they are ended.

    def of_tenant(self, name):
        return replace(self, tenant=name)

    def command(self, *args):
        return [self.binary, "--config", self.config, *(["--as", self.tenant] if self.tenant else []), *map(str, args)]

    def upgrade(self, binary):
        """Kills the earlier release's clients. Pipes and watchers then go on with this one."""
        self.binary = binary
        for process in filter(self.has_replaced, list(self.clients)):
            process.kill()

    def has_replaced(self, process):
        """Whether the process is of the release that the cluster had before an upgrade."""
        return process.args[0] != self.binary

    def run(self, *args, timeout=120, env=None):
        return subprocess.run(self.command(*args), capture_output=True, text=True, timeout=timeout, group=self.group, env=env)

    def spawn(self, *args, wrapper=(), **options):
        streams = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
        process = subprocess.Popen([*wrapper, *self.command(*args)], text=True, **streams | {"group": self.group} | options)
        if args[0] in ("pipe", "watch", "bench"):
            self.clients.add(process)
        return process


class Pipe:
    """One `gridlog pipe` process, whose every request and answer is recorded."""

    def __init__(self, program, recorder, timeout):
        self.program, self.recorder, self.timeout = program, recorder, timeout
        self.open()

    def open(self):
        self.process = self.program.spawn("pipe", "--timeout", self.timeout, stderr=None)

    def exchange(self, request):
        return self.exchange_all([request])[0]

    def exchange_all(self, requests):
        if self.program.has_replaced(self.process):
            self.open()
        try:
            self.process.stdin.write("".join(json.dumps(request) + "\n" for request in requests))
            self.process.stdin.flush()
            return [json.loads(self.process.stdout.readline()) for _ in requests]
        except (BrokenPipeError, json.JSONDecodeError):
            if not self.program.has_replaced(self.process):
                raise
            self.open()
            return [{"ok": False, "error": "unavailable" if request["op"] in READS else "unknown", "message": "the upgrade ended the client"}
                    for request in requests]

    def call(self, work, op, **fields):
        request = {"op": op, **fields}
        t0 = self.recorder.now()
        answer = self.exchange(request)
        self.recorder.write(work=work, t0=t0, t1=self.recorder.now(), req=request, ans=answer, timeout=self.timeout)
        return answer

    def insist(self, work, op, patience=120, **fields):
        """Calls until the service has run the request, or `patience` seconds have passed."""
        began = time.monotonic()
        while not is_settled(answer := self.call(work, op, **fields)):
            if (waited := time.monotonic() - began) > min(patience, self.recorder.patience):
                raise TimeoutError(f"no answer in {waited:.0f} s to {op} {fields}: {answer}")
            time.sleep(0.02)
        return answer

    def close(self):
        self.process.stdin.close()
        self.process.wait()
