#!/usr/bin/env python3
"""Times each interface that users call, with one call in flight and with many, on a local cluster.

    cargo build --release --bin gridlog --example rate
    tools/fault-suite/install
    target/client-tools/bin/python scripts/interfaces.py [PATTERN] [-- FLAGS OF gridlog up]

The pattern `table` stands for the trials of the table in docs/performance.md.
GRIDLOG names the program. TMPDIR must be on a real disk.
"""

import argparse
import asyncio
import contextlib
import itertools
import json
import os
import re
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import gridlog  # type: ignore[import-not-found]

ROOT = Path(__file__).resolve().parents[1]
PROGRAM = Path(os.environ.get("GRIDLOG", ROOT / "target/release/gridlog"))
GO_PROGRAM = ROOT / "target/go-rate"
# Each volume has this many directories, each with a file `f` whose size is the directory's number.
DIRECTORIES = 1000
NEW_NAMES = itertools.count()
RECORD = b"r" * 64
# The stream `read` has this many records, which fit in one page.
RECORDS_TO_READ = 16_000
TABLE = (
    r"(rust|go) (stat /whole|create /split) x4096|go (stat|create) /whole x1$|^pipe|^watch .* x1000"
    r"|python \w+, (\d+ threads|batches of 20000|1000 tasks)"
)

# It has at least `calls` and `seconds`.
Report = dict[str, Any]


def run(*command: object, text: str | None = None) -> str:
    return subprocess.check_output([str(it) for it in command], input=text, text=True)


@contextlib.contextmanager
def serving(*args: str) -> Iterator[tuple[int, str]]:
    """Gives the process ID, and what follows `ready` in its output."""
    quiet = os.environ | {"RUST_LOG": "error"}
    with subprocess.Popen([PROGRAM, *args], stdout=subprocess.PIPE, text=True, env=quiet) as process:
        try:
            assert process.stdout
            yield process.pid, process.stdout.readline().removeprefix("ready").strip()
        finally:
            process.terminate()


def make_volumes() -> None:
    run(PROGRAM, "split", "--pause")
    for volume in ["/whole", "/split"]:
        lines: list[dict[str, object]] = [{"op": "mkdir", "path": volume}]
        for number in range(DIRECTORIES):
            lines.append({"op": "mkdir", "path": f"{volume}/{number:03}"})
            lines.append({"op": "create", "path": f"{volume}/{number:03}/f", "size": number})
        run(PROGRAM, "pipe", "--in-flight=256", text="".join(json.dumps(it) + "\n" for it in lines))
    for first in range(DIRECTORIES // 8, DIRECTORIES, DIRECTORIES // 8):
        run(PROGRAM, "split", "/split", "--at", first)


def make_streams() -> None:
    run(PROGRAM, "stream", "append", "read", text=f"{RECORD.decode()}\n" * RECORDS_TO_READ)
    run(PROGRAM, "stream", "retain", "appended", "--max-bytes", 128 << 20, "--when-full", "trim")


def path_for(op: str, number: int) -> str:
    return f"/whole/{number % DIRECTORIES:03}/{'f' if op == 'stat' else next(NEW_NAMES)}"


def check(op: str, number: int, answer: Any) -> None:
    assert answer.size == number % DIRECTORIES if op == "stat" else answer > 0


def timed(work: Callable[[], int]) -> Report:
    began = time.monotonic()
    return {"calls": work(), "seconds": time.monotonic() - began}


def pipe(op: str, lines: int, *flags: str) -> Report:
    text = "".join(f'{{"op":"{op}","path":"{path_for(op, n)}"}}\n' for n in range(lines))
    began = time.monotonic()
    output = run(PROGRAM, "pipe", *flags, text=text)
    report = {"calls": lines, "seconds": time.monotonic() - began}
    for number, line in zip(range(lines), output.splitlines(), strict=True):
        answer = json.loads(line)
        assert answer["size"] == number % DIRECTORIES if op == "stat" else answer["ok"]
    return report


class Interfaces:
    def __init__(self, gateways: list[str], seconds: float):
        self.gateways, self.seconds = gateways, seconds

    def rust_command(self, op: str, volume: str, count: int) -> list[object]:
        program, config = PROGRAM.parent / "examples/rate", os.environ["GRIDLOG_CONFIG"]
        return [program, config, op, volume, count, self.seconds]

    def rust(self, op: str, volume: str, callers: int) -> Report:
        return json.loads(run(*self.rust_command(op, volume, callers)))

    def go(self, op: str, volume: str, callers: int, *more: object) -> Report:
        flags = [f"-op={op}", f"-volume={volume}", f"-callers={callers}", *more]
        gateway = f"-gateway={self.gateways[0]}"
        return json.loads(run(GO_PROGRAM, gateway, f"-seconds={self.seconds}", *flags))

    def watch(self, volume: str, watchers: int, rate: int) -> Report:
        writer = self.rust_command("touch", volume, rate)
        return self.go("watch", volume, 1, f"-watchers={watchers}", *writer)

    def python_threads(self, op: str, threads: int) -> Report:
        def work(_: int) -> int:
            calls = 0
            while time.monotonic() < end:
                check(op, calls, getattr(files, op)(path_for(op, calls)))
                calls += 1
            return calls

        end = time.monotonic() + self.seconds
        with gridlog.Client(self.gateways) as files, ThreadPoolExecutor(threads) as pool:
            return timed(lambda: sum(pool.map(work, range(threads))))

    def python_batches(self, op: str, size: int) -> Report:
        def work() -> int:
            calls, end = 0, time.monotonic() + self.seconds
            while time.monotonic() < end:
                batch = files.batch()
                for number in range(size):
                    getattr(batch, op)(path_for(op, number))
                for number, answer in enumerate(batch.run()):
                    check(op, number, answer)
                calls += size
            return calls

        with gridlog.Client(self.gateways) as files:
            return timed(work)

    def python_tasks(self, op: str, tasks: int) -> Report:
        async def work(call: Any, end: float) -> int:
            calls = 0
            while time.monotonic() < end:
                check(op, calls, await call(path_for(op, calls)))
                calls += 1
            return calls

        async def all_tasks() -> int:
            async with gridlog.AsyncClient(self.gateways) as files:
                call, end = getattr(files, op), time.monotonic() + self.seconds
                return sum(await asyncio.gather(*(work(call, end) for _ in range(tasks))))

        return timed(lambda: asyncio.run(all_tasks()))

    def python(self, is_right: Callable[[gridlog.Client], bool]) -> Report:
        def work() -> int:
            calls, end = 0, time.monotonic() + self.seconds
            while time.monotonic() < end:
                assert is_right(client)
                calls += 1
            return calls

        with gridlog.Client(self.gateways) as client:
            return timed(work)

    def stream_trials(self) -> Iterator[tuple[str, Callable[[], Report]]]:
        def append(count: int, client: gridlog.Client) -> bool:
            return len(client.stream("appended").append([RECORD] * count)) == count

        def read(client: gridlog.Client) -> bool:
            return sum(it == RECORD for _, it in client.stream("read").read()) == RECORDS_TO_READ

        for count, callers in [(1, 1), (1, 4096), (1000, 1), (1000, 32)]:
            trial = partial(self.go, "append", "", callers, f"-records={count}")
            yield f"go append {count} x{callers}", trial
        for count in [1, 1000]:
            yield f"python append {count}", partial(self.python, partial(append, count))
        yield f"go read {RECORDS_TO_READ} x1", partial(self.go, "read", "", 1)
        yield f"python read {RECORDS_TO_READ}", partial(self.python, read)

    def file_trials(self) -> Iterator[tuple[str, Callable[[], Report]]]:
        def list_all(files: gridlog.Client) -> bool:
            return len(list(files.list("/whole"))) == DIRECTORIES

        for callers in [1, 32]:
            yield f"rust list 1000 x{callers}", partial(self.rust, "list", "/whole", callers)
            yield f"go list 1000 x{callers}", partial(self.go, "list", "/whole", callers)
        yield "python list 1000", partial(self.python, list_all)
        for op, volume in [("stat", "/whole"), ("create", "/whole"), ("create", "/split")]:
            for callers in [1, 4096]:
                yield f"rust {op} {volume} x{callers}", partial(self.rust, op, volume, callers)
                yield f"go {op} {volume} x{callers}", partial(self.go, op, volume, callers)
        for op in ["stat", "create"]:
            for count in [1, 32]:
                yield f"python {op}, {count} threads", partial(self.python_threads, op, count)
            for count in [10, 20_000]:
                yield f"python {op}, batches of {count}", partial(self.python_batches, op, count)
            for count in [1, 1000]:
                yield f"python {op}, {count} tasks", partial(self.python_tasks, op, count)
            yield f"pipe {op}", partial(pipe, op, 1000)
            yield f"pipe {op}, 1024 in flight", partial(pipe, op, 300_000, "--in-flight=1024")
        for volume, watchers, rate in [
            ("/whole", 1, 20),
            ("/split", 1, 500_000),
            ("/whole", 1000, 50_000),
            ("/split", 1000, 500_000),
        ]:
            name = f"watch {volume} x{watchers} at {rate}/s"
            yield name, partial(self.watch, volume, watchers, rate)


def cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def measure(trial: Callable[[], Report], gateway_pid: int) -> str:
    """The caller is this process, or a child that has ended with the trial."""
    before = cpu_seconds(gateway_pid), sum(os.times()[:4])
    report = trial()
    after = cpu_seconds(gateway_pid), sum(os.times()[:4])
    calls, seconds = report.pop("calls"), report.pop("seconds")
    gateway, caller = ((end - start) / calls * 1e6 for start, end in zip(before, after, strict=True))
    rest = " ".join(f"{name}={value}" for name, value in report.items())
    return f"{calls / seconds:,.0f}/s, caller {caller:.1f} us, gateway {gateway:.1f} us {rest}"


def run_trials(machine: str, args: argparse.Namespace) -> int:
    """Returns how many have failed."""
    interfaces, failures, is_stream = Interfaces([], args.seconds), 0, machine == "stream"
    trials = interfaces.stream_trials() if is_stream else interfaces.file_trials()
    if not (chosen := [it for it in trials if re.search(args.pattern, it[0])]):
        return 0
    with contextlib.ExitStack() as stack:
        folder = stack.enter_context(tempfile.TemporaryDirectory())
        os.environ["GRIDLOG_CONFIG"] = f"{folder}/cluster.toml"
        stack.enter_context(serving("up", "--dir", folder, "--machine", machine, *args.layout))
        gateway_pid, address = stack.enter_context(serving("gateway", "--listen", "127.0.0.1:0"))
        interfaces.gateways.append(address)
        (make_streams if is_stream else make_volumes)()
        for name, trial in chosen:
            try:
                print(f"{name}: {measure(trial, gateway_pid)}", flush=True)
            except Exception as error:  # noqa: BLE001 - the other trials still count.
                print(f"{name}: failed with {type(error).__name__}", flush=True)
                failures += 1
    return failures


def main() -> None:
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("--seconds", type=float, default=2, help="the length of most trials")
    parser.add_argument("pattern", nargs="?", default="", help="run only the trials that match")
    parser.add_argument("layout", nargs="*")
    args = parser.parse_args()
    args.pattern = TABLE if args.pattern == "table" else args.pattern
    run("go", "build", "-C", ROOT / "clients/go", "-o", GO_PROGRAM, "./cmd/rate")
    failures = sum(run_trials(machine, args) for machine in ["metadata", "stream"])
    raise SystemExit(1 if failures else 0)


if __name__ == "__main__":
    main()
