"""Starts `gridlog`, and keeps track of the processes. The case's namespace ends any that remain."""

import contextlib
import os
import re
import signal
import subprocess
import tempfile

from .case import need, short

PROGRAM = os.environ["GRIDLOG"]


class Programs:
    """A temporary folder, and the processes that were started for it."""

    # The kernel may share the processor equally between sessions, and then within each.
    new_sessions = True
    program = PROGRAM

    def __init__(self):
        self.root, self.env, self.started = tempfile.mkdtemp(), dict(os.environ), []

    def path(self, *names):
        return os.path.join(self.root, *names)

    def spawn(self, *args, program=None, env=None, **more):
        """Starts a command in the background. `env` adds to its environment."""
        quiet = subprocess.DEVNULL
        more = dict(stdout=quiet, stderr=quiet, start_new_session=self.new_sessions) | more
        command, env = [program or self.program, *map(str, args)], self.env | (env or {})
        self.started.append(subprocess.Popen(command, env=env, text=True, **more))
        return self.started[-1]

    def attempt(self, *args, config=None, seconds=None, env=None, **more):
        """Runs a command that may fail. `env` replaces its environment.

        With `seconds`, a command that takes longer has failed, with the status 124. Without, a
        command that hangs is a failure of the set-up.
        """
        command = [self.program, *(["--config", config] if config else []), *map(str, args)]
        more = dict(env=env or self.env, text=True, capture_output=True) | more
        try:
            return subprocess.run(command, timeout=seconds or 170, **more)
        except subprocess.TimeoutExpired:
            need(seconds, f"`gridlog {args[0]}` hangs")
            return subprocess.CompletedProcess(args, 124, "", f"no end after {seconds} s")

    def outcome(self, *args, **more):
        """Returns whether a command succeeded, and what it said."""
        done = self.attempt(*args, **more)
        if done.returncode == 0:
            return True, done.stdout
        return False, " ".join((done.stdout + done.stderr).split())

    def makes(self, verb, path, **more):
        """Whether a `mkdir` or a `create` has run, in this attempt or an earlier one that timed out."""
        return any(self.attempt(it, path, "--timeout", 5, **more).returncode == 0 for it in (verb, "stat"))

    def run(self, *args, **more):
        """Runs a command that must succeed, and returns its output."""
        done = self.attempt(*args, **more)
        need(done.returncode == 0, f"`gridlog {args[0]}` failed: {short(done.stderr)}")
        return done.stdout


class Site(Programs):
    """For files and commands that belong to no one cluster, such as backups and restores."""

    last_port = 11000

    def restore(self, backup, name, *flags, generation=1):
        """Makes the cluster `name` from a backup, on ports of its own, and returns the command's output."""
        into = ["--dir", self.path(name), "--base-port", self.ports()]
        return self.run("restore", "--from", backup, "--generation", generation, *into, *flags)

    def ports(self):
        """The first of a range of ports that this case has not used."""
        self.last_port += 200
        return str(self.last_port)


site = Site()


def end(process):
    """Kills a process, and with it the session that it leads."""
    with contextlib.suppress(ProcessLookupError):
        os.killpg(process.pid, signal.SIGKILL)
    process.kill()
    process.wait()


def resident_mib(pid, field="VmRSS"):
    """The memory that a process has, or None if it is gone."""
    try:
        status = open(f"/proc/{pid}/status").read()
    except OSError:
        return None
    found = re.search(rf"{field}:\s+(\d+)", status)
    return found and int(found[1]) // 1024


def peak_mib(pid):
    """The most memory that a process has had, or None if it is gone."""
    return resident_mib(pid, "VmHWM")
