"""Batches, asyncio and threads, whose calls share a stream."""

import asyncio
import itertools
import os
import signal
import time

import pytest
from conftest import LONG, eventually
from test_forks import fork, join

import gridlog
from gridlog import errors
from gridlog._gateways import Gateway
from gridlog._shared import SharedStream
from gridlog._waiting import CALLS_IN_FLIGHT, InLoop
from gridlog.v1 import namespace_pb2 as pb


def async_client(cluster, addresses):
    tls = gridlog.Tls(cluster.folder / "certs/ca.pem", cluster.folder / "certs/shop.pem")
    return gridlog.AsyncClient(addresses, tls=tls, timeout=LONG)


def create_and_stat(files, prefix, count):
    batch = files.batch()
    for size in range(count):
        batch.create(f"/acme/{prefix}{size}", size=size)
    ids = batch.run()
    for size in range(count):
        batch.stat(f"/acme/{prefix}{size}")
    assert [(it.size, it.id) for it in batch.run()] == list(enumerate(ids))


def test_a_batch_gives_each_call_its_own_answer_or_error(files):
    create_and_stat(files, "f", 3000)
    batch = files.batch()
    batch.create("/acme/f1")
    batch.stat("/rival")
    batch.stat(7)
    batch.stat("/acme/" + "too large for the stream/" * 4000)
    batch.create("/acme/new")
    kinds = [errors.Exists, errors.Denied, errors.Invalid, errors.Invalid, int]
    assert [type(it) for it in batch.run(return_errors=True)] == kinds

    async def as_in_a_notebook():
        batch.delete("/acme/absent")
        batch.delete("/acme/new")
        with pytest.RaisesGroup(errors.NotFound):
            batch.run()

    asyncio.run(as_in_a_notebook())
    pytest.raises(errors.NotFound, files.stat, "/acme/new")
    assert batch.run() == []


def test_a_batch_of_reads_gives_each_its_own_answer_or_error(files):
    create_and_stat(files, "f", 1)
    batch = files.batch()
    for path in ["/acme/f0", "/acme/absent", "/rival", 7, "/acme/" + "too large/" * 4000]:
        batch.stat(path)
    batch.list_page("/acme")
    kinds = [pb.Attributes, errors.NotFound, errors.Denied, errors.Invalid, errors.Invalid]
    answers = batch.run(return_errors=True)
    assert [type(it) for it in answers] == [*kinds, pb.ListResponse]
    assert answers[1].__notes__ == ["in call 1 of the batch: stat"]


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP, signal.SIGTERM])
def test_a_batch_of_reads_outlasts_its_gateway(cluster, files, monkeypatch, fault):
    create_and_stat(files, "f", 100)
    batch, gateway, concluded = files.batch(), files._gateways.current(), itertools.count()
    process, conclude = cluster.gateways[cluster.addresses.index(gateway.address)], gateway.conclude

    def conclude_until_the_fault(*arguments):
        if next(concluded) == 2000:
            process.send_signal(fault)
        return conclude(*arguments)

    monkeypatch.setattr(gateway, "conclude", conclude_until_the_fault)
    for number in range(10_000):
        batch.stat(f"/acme/f{number % 100}")
    assert [it.size for it in batch.run()] == [number % 100 for number in range(10_000)]
    assert next(concluded) > 2000


def test_a_batch_for_gateways_that_are_down_does_not_wait_for_every_call(cluster, files):
    for gateway in cluster.gateways:
        gateway.kill()
        gateway.wait()
    files.timeout, batch = 0.5, files.batch()
    for number in range(200_000):
        batch.create(f"/acme/{number}")
    assert {type(it) for it in batch.run(return_errors=True)} == {errors.Unavailable}


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_a_process_may_fork_right_after_a_batch(files):
    create_and_stat(files, "before", 100)
    children = [fork(lambda it=it: create_and_stat(files, it, 100)) for it in "ab"]
    create_and_stat(files, "after", 100)
    for child in children:
        join(child)


def test_a_task_goes_on_after_its_check_though_other_calls_keep_failing(cluster, monkeypatch):
    run_check, seconds_given = Gateway._run_check, []

    def check_and_then_fail(gateway, deadline):
        seconds_given.append(deadline - time.monotonic())
        link = run_check(gateway, deadline)
        gateway.answering = False
        return link

    async def main():
        async with async_client(cluster, cluster.addresses[:1]) as files:
            files.blocking.timeout = 0.001
            await asyncio.gather(files.stat("/acme"), return_exceptions=True)
            files.blocking.timeout = LONG
            await files.stat("/acme")

    monkeypatch.setattr(Gateway, "_run_check", check_and_then_fail)
    asyncio.run(main())
    assert seconds_given[0] > 0.001, "the check that others share had only its first caller's time"


def test_tasks_that_begin_together_take_turns(cluster, monkeypatch):
    sent_together, add = [], SharedStream.add

    def counting(stream, calls):
        sent_together.append(len(calls))
        add(stream, calls)

    async def main():
        async with async_client(cluster, cluster.addresses) as files:
            volume = await files.stat("/acme")
            answers = await asyncio.gather(*(files.stat("/acme") for _ in range(5000)))
            assert answers == [volume] * 5000

    monkeypatch.setattr(SharedStream, "add", counting)
    monkeypatch.setattr("gridlog._waiting.STALL", LONG)
    asyncio.run(main())
    assert max(sent_together) == CALLS_IN_FLIGHT


def test_calls_that_are_stuck_or_cancelled_keep_no_other_from_its_turn():
    async def call(_waiting, method, _request, _deadline):
        return await asyncio.Future() if method == "Stuck" else method

    async def main():
        waiting = InLoop(asyncio.get_running_loop())
        begin = lambda method: asyncio.create_task(waiting.in_turn(call, method, None, LONG))
        stuck, last = [begin("Stuck") for _ in range(4 * CALLS_IN_FLIGHT)], begin("Stat")
        await asyncio.sleep(0)
        for task in stuck[::3]:
            task.cancel()
        assert await asyncio.wait_for(last, LONG) == "Stat"

    asyncio.run(main())


def test_tasks_list_and_lease(cluster):
    async def main():
        async with async_client(cluster, cluster.addresses) as files:
            names = [f"{number:04}" for number in range(1100)]
            await asyncio.gather(*(files.create(f"/acme/{name}") for name in names))
            assert [entry.name async for entry in files.list("/acme")] == names
            async with await files.lease("/acme/0000", ttl=LONG) as lease:
                await files.rename("/acme/0000", "/acme/moved", token=lease.token)
                with pytest.raises(errors.LeaseHeld):
                    await files.delete("/acme/moved")
            await files.delete("/acme/moved")

    asyncio.run(main())


def test_writes_run_once_while_answers_are_lost_ranges_move_and_gateways_end(cluster, monkeypatch):
    conclude, anchors, stop = Gateway.conclude, [], []

    def lossy(gateway, link, stream, call):
        answer = conclude(gateway, link, stream, call)
        if call.method == "SetAttr":
            anchors.append(pb.SetAttrRequest.FromString(call.request).identity.seq % 2**17)
            if len(anchors) % 4 == 0:
                raise errors.Unknown("the connection broke")
        return answer

    async def write(files, path):
        version = await files.create(path)
        # A second run would fail its guard, and so would a write after another's answer.
        while not stop:
            version = await files.set_attr(path, if_version=version)

    def split(at):
        cluster.run("split", "/acme", "--at", at)
        before = len(anchors)
        eventually(lambda: sum(map(bool, anchors[before:])) > 500 or stop)

    def disturb():
        split("20")
        split("40")
        cluster.gateways[0].kill()
        split("60")
        cluster.gateways[1].terminate()
        split("80")
        stop.append(True)

    async def main():
        third = cluster.spawn("gateway", "--listen", "127.0.0.1:0")
        async with async_client(cluster, [*cluster.addresses, third]) as files:
            writers = [write(files, f"/acme/{number:02}") for number in range(100)]
            try:
                await asyncio.gather(asyncio.to_thread(disturb), *writers)
            finally:
                stop.append(True)

    monkeypatch.setattr(Gateway, "conclude", lossy)
    asyncio.run(main())


def test_a_write_on_a_stream_that_breaks_is_in_doubt(cluster, monkeypatch):
    take_queued, gateway = SharedStream._take_queued, cluster.gateways[0]

    def then_kill(stream):
        requests = take_queued(stream)
        if requests.calls:
            gateway.kill()
        return requests

    async def main():
        async with async_client(cluster, cluster.addresses[:1]) as files:
            await files.create("/acme/file")
            gateway.send_signal(signal.SIGSTOP)
            await asyncio.to_thread(os.waitpid, gateway.pid, os.WUNTRACED)
            monkeypatch.setattr(SharedStream, "_take_queued", then_kill)
            files.blocking.timeout = 1
            for expected in [errors.Unknown, errors.Unavailable]:
                with pytest.raises(expected):
                    await files.delete("/acme/file")

    monkeypatch.setattr("gridlog._shared.IDLE_TIMEOUT", LONG)
    asyncio.run(main())
