"""Records appenders, readers and followers of streams while nodes and gateways fail."""

from __future__ import annotations

import collections
import contextlib
import dataclasses
import itertools
import json
import random
import signal
import threading
import time
import uuid
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from cluster import Cluster, prepare_network, wait_for
from disks import MemoryDisk
from faults import RECOVERY_SECONDS, Faults, linger
from gateway import Gateways, grpc
from gridlog.v1 import namespace_pb2, streams_pb2  # type: ignore[import-not-found]
from history import DOUBTS
from promises import verdict
from stream_check import Call, breaches

NAMES = ["orders", "audit/log", "jobs"]
TIMEOUT_SECONDS = 2


def new_records(most: int) -> tuple[str, ...]:
    return tuple(uuid.uuid4().hex * random.choice([1, 1, 1, 40]) for _ in range(random.randint(1, most)))


class Stream:
    """The clients of one stream, and all that they have sent and got."""

    def __init__(self, name: str, cluster: Cluster, gateways: Gateways) -> None:
        self.name, self.program, self.gateways = name, cluster.program, gateways
        self.calls: list[Call] = []
        self.followed: list[list[tuple[int, str]]] = [[], []]
        self.followers: list[Any] = []
        self.end = 0  # A recent one, from which conditional appends and reads start.
        self.is_over = threading.Event()
        self.has_caught_up = threading.Event()

    def keep(self, call: Call) -> Call:
        self.calls.append(call)
        self.end = max(self.end, call.end)
        return call

    def ask(self, method: str, request: Any, reply: Any, silence: str) -> tuple[Any, str | None]:
        send = random.choice(self.gateways.channels).unary_unary(f"/gridlog.v1.{method}")
        try:
            return reply.FromString(send(request.SerializeToString(), timeout=TIMEOUT_SECONDS)), None
        except grpc.RpcError as error:
            time.sleep(0.02)
            return reply(), dict(error.trailing_metadata() or ()).get("gridlog-error", silence)

    def append(self, records: tuple[str, ...], if_end: int | None, identity: dict[str, Any] | None) -> Call:
        request = streams_pb2.AppendRequest(identity=identity, stream=self.name, records=map(str.encode, records), if_end=if_end)
        t0 = time.monotonic()
        reply, error = self.ask("Streams/Append", request, streams_pb2.AppendResponse, "unknown")
        return self.keep(Call(True, t0, time.monotonic(), records, error, reply.first, 0 if error else reply.first + len(records), if_end))

    def append_plainly(self) -> None:
        while not self.is_over.wait(0.02):
            self.append(new_records(5), random.choice([None, self.end]), None)

    def append_numbered(self) -> None:
        """Repeats each append until it has an answer, and often once more, through either gateway."""
        while not self.is_over.wait(0.02):
            session, error = self.ask("Namespace/OpenSession", namespace_pb2.OpenSessionRequest(), namespace_pb2.OpenSessionResponse, "unknown")
            for seq in range(1, 1 if error else 200):
                append = new_records(5), random.choice([None, self.end]), {"client": session.client, "seq": seq}
                while (call := self.append(*append)).error in set(DOUBTS) - {"session_expired"} and not self.is_over.is_set():
                    pass
                if call.error == "session_expired" or self.is_over.wait(0.02):
                    break
                if random.random() < 0.5:
                    self.append(*append)

    def append_from_the_shell(self) -> None:
        """Only a conditional command makes one append of several lines."""
        while not self.is_over.wait(0.1):
            if_end = random.choice([None, self.end])
            records, flags = (new_records(1), []) if if_end is None else (new_records(5), ["--if-end", if_end])
            t0 = time.monotonic()
            command = self.program.spawn("stream", "append", self.name, "--timeout", TIMEOUT_SECONDS, *flags)
            printed, said = command.communicate("".join(record + "\n" for record in records))
            positions = [int(line) for line in printed.split()]
            if command.returncode == 0:
                self.keep(Call(True, t0, time.monotonic(), records, None, positions[0], positions[-1] + 1, if_end))
            else:
                error = "end_mismatch" if "does not end where expected" in said else "unknown"
                self.keep(Call(True, t0, time.monotonic(), records, error, if_end=if_end))

    def read(self) -> None:
        while not self.is_over.wait(0.02):
            request = streams_pb2.ReadRequest(stream=self.name, position=max(0, self.end - random.randrange(10)))
            t0 = time.monotonic()
            page, error = self.ask("Streams/Read", request, streams_pb2.ReadResponse, "unavailable")
            if error == "beyond_end" or error == "not_found" and request.position:
                error = None  # That position had been reached, so this counts as a stale answer: an end of 0.
            self.keep(Call(False, t0, time.monotonic(), tuple(map(bytes.decode, page.records)), error, page.first, page.end))

    def follow(self, lines: list[tuple[int, str]]) -> None:
        """Resumes from the next position whenever the command ends."""
        while not self.has_caught_up.wait(0.1):
            command = self.program.spawn("stream", "read", self.name, "--follow", "--from", lines[-1][0] + 1 if lines else 0)
            self.followers.append(command)
            lines.extend((int(line.split()[0]), line.split()[1]) for line in command.stdout if line.endswith("\n"))
            command.communicate()

    def writers_and_readers(self) -> list[Callable[[], None]]:
        return [self.append_plainly, self.append_numbered, self.append_numbered, self.append_from_the_shell, self.read]

    def read_all(self) -> list[str]:
        answer = self.program.run("stream", "read", self.name, "--timeout", RECOVERY_SECONDS)
        answer.check_returncode()
        return [line.split()[1] for line in answer.stdout.splitlines()]

    def stop_following(self) -> None:
        self.has_caught_up.set()
        time.sleep(0.3)
        for command in self.followers:
            command.kill()


class StreamFaults(Faults):
    """Those faults that need no file service. It keeps its own notes."""

    def __init__(self, cluster: Cluster, gateways: Gateways, streams: list[Stream]) -> None:
        self.cluster, self.gateways, self.streams, self.recorder = cluster, gateways, streams, self
        self.notes: list[dict[str, Any]] = []

    def note(self, kind: str, **fields: Any) -> None:
        self.notes.append({"note": kind, "t": time.monotonic(), **fields})

    def must_serve(self, despite: object) -> None:
        since = time.monotonic()
        def has_served(stream: Stream) -> bool:
            return any(call.is_append and not call.error and call.t0 > since for call in stream.calls[-200:])
        if not wait_for(lambda: all(map(has_served, self.streams)), RECOVERY_SECONDS):
            self.trouble(f"no append succeeded in {RECOVERY_SECONDS} s beside {despite}")

    def kill_gateway(self) -> None:
        address, process = random.choice(list(self.gateways.processes.items()))
        process.send_signal(signal.SIGSTOP)
        linger()
        process.kill()
        process.wait()
        self.gateways.start(address)

    def kill_follower(self) -> None:
        for stream in self.streams:
            stream.followers[-1].kill()

    def deal(self, seconds: int) -> None:
        deck = [self.kill_one, self.kill_leader, self.kill_several, self.kill_all, self.pause, self.pause_leader, self.spoil_acceptor,
                self.spoil_replica, self.partition, self.cut_off_leader, self.kill_gateway, self.kill_follower]
        deadline = time.monotonic() + seconds
        for fault in itertools.cycle(random.sample(deck, len(deck))):
            self.note("fault", what=fault.__name__)
            fault()
            self.must_serve(f"the end of {fault.__name__}")
            if not self.recovers(fault.__name__) or time.monotonic() > deadline:
                return


def run(binary: str, folder: Path, seconds: int, flags: list[str]) -> bool:
    prepare_network()
    MemoryDisk(Path("/dev/shm"))
    with ThreadPoolExecutor(32) as pool, contextlib.ExitStack() as cleanup:
        cluster = cleanup.enter_context(contextlib.closing(Cluster(binary, folder, ["--machine", "stream", *flags], True)))
        gateways = cleanup.enter_context(contextlib.closing(Gateways(cluster)))
        streams = [Stream(name, cluster, gateways) for name in NAMES]
        for stream in streams:
            cleanup.callback(stream.stop_following)
            cleanup.callback(stream.is_over.set)
        clients = [pool.submit(work) for stream in streams for work in stream.writers_and_readers()]
        followers = [pool.submit(stream.follow, lines) for stream in streams for lines in stream.followed]
        faults = StreamFaults(cluster, gateways, streams)
        cluster.wait_until_whole(RECOVERY_SECONDS)
        faults.deal(seconds)
        for stream in streams:
            stream.is_over.set()
        for client in clients:
            client.result()
        finals = [stream.read_all() for stream in streams]
        wait_for(lambda: all(len(lines) >= len(final) for stream, final in zip(streams, finals) for lines in stream.followed), RECOVERY_SECONDS)
        if (verified := cluster.program.run("verify")).returncode != 0:
            faults.trouble(f"`gridlog verify` failed: {verified.stdout}{verified.stderr}", "replicas agree")
    for follower in followers:
        follower.result()
    return report(folder, streams, finals, faults.notes)


def report(folder: Path, streams: list[Stream], finals: list[list[str]], notes: list[dict[str, Any]]) -> bool:
    record = {stream.name: {"calls": list(map(dataclasses.asdict, stream.calls)), "followed": stream.followed, "final": final}
              for stream, final in zip(streams, finals)}
    Path(f"{folder}.json").write_text(json.dumps({"streams": record, "notes": notes}))
    calls = [call for stream in streams for call in stream.calls]
    appends = collections.Counter(call.error or "acknowledged" for call in calls if call.is_append)
    faults = collections.Counter(note["what"] for note in notes if note["note"] == "fault")
    print(f"{folder}.json: {len(calls)} calls, {sum(map(len, finals))} records; appends: {dict(appends)}")
    print(f"  {sum(faults.values())} faults: {dict(faults)}")
    found = [f"{verdict(what, set())[0]}, in {stream.name}: {str(evidence)[:600]}"
             for stream, final in zip(streams, finals) for what, evidence in breaches(stream.calls, stream.followed, final)]
    found += [f"{verdict(note['promise'], set())[0]}: {note['what']}" for note in notes if note["note"] == "trouble"]
    print(*(f"  {line}" for line in found[:20] or ["every promise held"]), sep="\n")
    return not found
