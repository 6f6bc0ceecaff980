"""A watcher is told when it cannot go on. Opening a watch of / asks only the first shard."""

import asyncio
import json
import os
import signal
import threading
from concurrent.futures import Future

import pytest
from conftest import LONG
from test_sharing import async_client

import gridlog
from gridlog import errors
from gridlog._gateways import Gateway
from gridlog._shared import SharedStream
from gridlog.watch import AsyncWatch

TWO_SHARDS = ["--shards", "2", "--replicas", "1"]


def first_change(watch):
    """Fails, and does not hang, if the watcher is told nothing."""
    outcome = Future()

    def wait():
        try:
            outcome.set_result(next(iter(watch)))
        except errors.Error as error:
            outcome.set_exception(error)

    threading.Thread(target=wait, daemon=True).start()
    return outcome.result(2 * LONG)


def test_a_watcher_is_told_that_a_later_shard_has_dropped_its_changes(new_cluster):
    cluster = new_cluster(*TWO_SHARDS, settings="feed_mib = 1")
    cluster.run("volume", "move", "acme", "1")
    with gridlog.Client(cluster.addresses, timeout=LONG) as files:
        watch, deep = files.watch("/"), "/acme"
        for _ in range(15):
            files.mkdir(deep := f"{deep}/{'d' * 250}")
        for number in range(600):
            files.create(f"{deep}/{number}")
        pytest.raises(errors.Trimmed, first_change, watch)


def test_a_watcher_is_told_that_a_later_shard_stays_down(new_cluster):
    cluster = new_cluster(*TWO_SHARDS)
    with gridlog.Client(cluster.addresses, timeout=LONG) as files:
        position = files.watch("/").position
        for node in json.loads(cluster.run("status", "--json"))["nodes"]:
            if "replica" in node["roles"] and node["shard"] == 1:
                os.kill(node["pid"], signal.SIGKILL)
        watch = files.watch("/", after=position)
        watch._timeout = 5
        pytest.raises(errors.Unavailable, first_change, watch)


def test_a_stream_lasts_while_its_gateway_speaks_and_no_longer(cluster, files, monkeypatch):
    send, streams = Gateway.send, []

    def recorded(gateway, method, request, timeout):
        if method == "Watch" and timeout is None:
            streams.append(gateway.address)
        return send(gateway, method, request, timeout)

    monkeypatch.setattr(Gateway, "send", recorded)
    watch = files.watch("/acme")
    changes = iter(watch)
    threading.Timer(6, cluster.run, ["create", "/acme/late"]).start()
    assert next(changes).path == "/acme/late"
    assert len(streams) == 1

    cluster.gateways[cluster.addresses.index(streams[0])].send_signal(signal.SIGSTOP)
    cluster.run("create", "/acme/later")
    assert next(changes).path == "/acme/later"


def test_more_watches_than_a_connection_carries_leave_room_for_other_calls(
    new_cluster, monkeypatch
):
    send, channels = Gateway.send, []

    def recorded(gateway, *call):
        stream, link = send(gateway, *call)
        assert link.stub is not gateway.stub
        channels.append(link.channel)
        return stream, link

    monkeypatch.setattr(Gateway, "send", recorded)
    with gridlog.Client(new_cluster("--plain").addresses, timeout=LONG) as files:
        start = files.watch("/acme").position
        files.create("/acme/first")
        streams = [iter(files.watch("/acme", after=start)) for _ in range(1100)]
        assert {next(stream).path for stream in streams} == {"/acme/first"}
        files.create("/acme/second")
        assert {next(stream).path for stream in streams} == {"/acme/second"}
    assert max(map(channels.count, set(channels))) < 1024


def test_tasks_watch_and_lose_nothing_by_a_cancellation_or_a_gateway_kill(cluster):
    async def next_paths(watches):
        return {it.path for it in await asyncio.gather(*(anext(aiter(it)) for it in watches))}

    async def main():
        async with async_client(cluster, cluster.addresses) as files:
            # More than a loop has threads in its pool.
            watches = [await files.watch("/acme") for _ in range(40)]
            with pytest.raises(TimeoutError):
                await asyncio.wait_for(next_paths(watches), 0.2)
            for path in ["/acme/a", "/acme/b"]:
                await files.create(path)
            assert await next_paths(watches) == {"/acme/a"}
            cluster.gateways[0].kill()
            assert await next_paths(watches) == {"/acme/b"}

    asyncio.run(main())


def test_watches_that_are_slow_to_open_hold_up_no_call_that_has_missed_its_stream(
    cluster, monkeypatch
):
    may_open, add = threading.Event(), SharedStream.add

    def add_too_late(stream, calls):
        stream.end_if_idle()
        add(stream, calls)

    async def main():
        async with async_client(cluster, cluster.addresses) as files:
            # More than a loop has threads in its pool.
            watches = asyncio.gather(*(files.watch("/acme") for _ in range(40)))
            await asyncio.sleep(0)
            try:
                await asyncio.wait_for(files.stat("/acme"), LONG)
            finally:
                may_open.set()
            await watches

    monkeypatch.setattr(gridlog.Client, "watch", lambda *_, after: may_open.wait())
    monkeypatch.setattr(SharedStream, "add", add_too_late)
    asyncio.run(main())


def test_a_closed_iterator_ends_and_its_watch_loses_nothing(files):
    async def main():
        changes = aiter(AsyncWatch(watch))
        assert (await anext(changes)).path == "/acme/b"
        await changes.aclose()
        assert await anext(changes, None) is None

    watch = files.watch("/acme")
    for name in "abc":
        files.create(f"/acme/{name}")
    changes = iter(watch)
    assert next(changes).path == "/acme/a"
    changes.close()
    assert next(changes, None) is None
    asyncio.run(main())
    assert first_change(watch).path == "/acme/c"
