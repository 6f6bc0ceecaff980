"""A failure or a cancellation inside the process passes neither for an answer nor for an end."""

import asyncio
import threading

import pytest
from conftest import LONG
from test_client import FILE, lose_answers
from test_sharing import async_client

from gridlog import errors
from gridlog._gateways import Gateway


def test_a_thread_that_cannot_be_started_hides_no_answer(files, monkeypatch):
    def refuse(_):
        raise RuntimeError("can't start new thread")

    def replace_the_session(_):
        files._sessions._own().current = None

    files.create(FILE)
    lose_answers(monkeypatch, replace_the_session)
    monkeypatch.setattr(threading.Thread, "start", refuse)
    assert files.set_attr(FILE, size=1) == files.stat(FILE).version
    pytest.raises(errors.Unavailable, files.lease, FILE, LONG)
    assert not files.stat(FILE).HasField("lease")


def test_an_iterator_goes_on_after_an_error(files, monkeypatch):
    def deny(*_):
        raise errors.Denied("the certificate is being replaced")

    changes, entries = iter(files.watch("/acme")), files.list("/acme")
    files.create(FILE)
    with monkeypatch.context() as patch:
        patch.setattr(Gateway, "attempt", deny)
        patch.setattr(Gateway, "send", deny)
        for iterator in [changes, entries, files.trash("/acme")] * 2:
            pytest.raises(errors.Denied, next, iterator)
    assert next(changes).path == FILE and [it.name for it in entries] == ["file"]


async def cancel_a_wait(iterator):
    waiting = asyncio.ensure_future(anext(iterator))
    await asyncio.sleep(0)
    assert waiting.cancel()
    await asyncio.wait([waiting])


@pytest.mark.parametrize("machine", ["stream"])
def test_a_reader_and_a_follower_go_on_after_a_cancelled_wait(cluster):
    async def main():
        async with async_client(cluster, cluster.addresses) as client:
            orders = client.stream("acme")
            await orders.append([b"first"])
            for records in orders.read(), orders.follow():
                await cancel_a_wait(records)
                assert await anext(records) == (0, b"first")

    asyncio.run(main())


def test_a_list_and_a_watch_go_on_after_a_cancelled_wait(cluster):
    async def main():
        async with async_client(cluster, cluster.addresses) as files:
            changes, entries = aiter(await files.watch("/acme")), files.list("/acme")
            for iterator in [changes, entries] * 2:
                await cancel_a_wait(iterator)
            await files.create(FILE)
            assert (await anext(changes)).path == FILE
            assert [it.name async for it in entries] == ["file"]

    asyncio.run(main())


def test_settling_covers_a_cancellation_that_has_yet_to_be_delivered(cluster):
    async def main():
        async with async_client(cluster, cluster.addresses) as files:
            await files.create(FILE)
            session = files.blocking._sessions._own().current
            for call in files.set_attr(FILE, size=1), files.lease(FILE, LONG):
                task = asyncio.create_task(call)
                await asyncio.sleep(0)
                task.cancel()
                await files.settle()
                assert not session.takes_more()
            assert (await files.stat(FILE)).HasField("lease")

    asyncio.run(main())
