import asyncio
import itertools
from concurrent.futures import ThreadPoolExecutor

import pytest
from test_sharing import async_client

from gridlog import errors
from gridlog._gateways import Gateway
from gridlog._stream_reads import Cursor
from gridlog._waiting import finish
from gridlog.v1.streams_pb2 import ReadRequest


@pytest.fixture
def machine():
    return "stream"


def test_a_stream_answers_or_fails_with_typed_errors(files):
    stream = files.stream("acme/orders")
    with pytest.raises(errors.NotFound):
        stream.info()
    assert stream.append([b"a", b"", b"\xff\n"]) == range(3)
    assert stream.append([b"d"], if_end=3) == range(3, 4)
    assert list(stream.read()) == [(0, b"a"), (1, b""), (2, b"\xff\n"), (3, b"d")]
    assert stream.trim(2).first == 2
    assert stream.retain(max_bytes=6).bytes == 5
    for error, call in [
        (errors.EndMismatch, lambda: stream.append([b""], if_end=3)),
        (errors.Full, lambda: stream.append([b"e"])),
        (errors.Trimmed, lambda: list(stream.read(1))),
        (errors.Trimmed, lambda: next(stream.follow(1))),
        (errors.BeyondEnd, lambda: list(stream.read(5))),
        (errors.TooLarge, lambda: stream.append([bytes(256 << 10)])),
        (errors.TooLarge, lambda: stream.append([bytes(2 << 20)])),
        (errors.Invalid, lambda: stream.append(b"not a list")),
        (errors.Invalid, lambda: files.stream("acme/\n").info()),
        (errors.Denied, lambda: files.stream("rival/orders").info()),
        (errors.Invalid, lambda: files.stat("/acme")),
    ]:
        with pytest.raises(error):
            call()
    assert stream.retain(trim_when_full=True).max_bytes == 6
    assert stream.append([b"e"]) == range(4, 5)
    assert list(stream.read()) == [(3, b"d"), (4, b"e")]

    assert files.streams("acme") == {"acme/orders": stream.info()}
    pytest.raises(errors.EndMismatch, stream.delete, if_end=4)
    stream.delete()
    pytest.raises(errors.NotFound, stream.info)
    pytest.raises(errors.NotFound, next, stream.follow(4))
    # A follower that has missed nothing waits for the stream to be made again.
    assert finish(Cursor(stream._operations._read, stream.name, None).wait()).first == 5
    assert stream.append([b"f"]) == range(5, 6)


def test_a_follower_gets_every_record_once_through_a_leader_kill_and_a_gateway_kill(cluster, files):
    stream, records = files.stream("acme/orders"), [b"%d" % n for n in range(60_000)]
    with ThreadPoolExecutor() as pool:
        followed = pool.submit(lambda: list(itertools.islice(stream.follow(), len(records))))
        for first in range(0, len(records), 1000):
            if first == 20_000:
                cluster.kill_leader()
            if first == 40_000:
                cluster.gateways[0].kill()
            assert stream.append(records[first : first + 1000]).start == first
        assert followed.result() == list(enumerate(records))
    assert list(stream.read()) == list(enumerate(records))


def test_a_follower_goes_on_waiting_for_its_stream_after_a_failed_attempt(files, monkeypatch):
    stream, attempt, reads = files.stream("acme/orders"), Gateway.attempt, itertools.count()

    def failing_once(gateway, method, request, deadline):
        number = next(reads) if method == "Read" else None
        if number == 0:
            raise errors.Unknown("the connection broke")
        if number == 2:
            stream.append([b"a"])
        return attempt(gateway, method, request, deadline)

    monkeypatch.setattr(Gateway, "attempt", failing_once)
    assert next(stream.follow()) == (0, b"a")


@pytest.mark.parametrize("misses_a_record", [False, True])
def test_a_follower_that_retries_across_a_forget_fails_only_if_it_has_missed_records(
    cluster, files, monkeypatch, misses_a_record
):
    stream, attempt, reads = files.stream("acme/orders"), Gateway.attempt, itertools.count()
    cursor = Cursor(stream._operations._read, stream.name, None)
    stream.append([b"old"])
    stream.delete()
    assert finish(cursor.wait()).first == 1
    # Forgetting a longer stream of the same partition raises the position at which this one is made.
    neighbour = files.stream("acme/48303")
    neighbour.append([b""] * 5)
    neighbour.delete()
    assert finish(cursor.wait()).first == 1

    def pausing_once(gateway, method, request, deadline):
        if method == "Read" and next(reads) == 0:
            if misses_a_record:
                stream.append([b"missed"])
                stream.delete()
            cluster.run("stream", "forget", "acme")
            assert stream.append([b"new"]).start == 5
            raise errors.Unknown("the gateway did not answer")
        return attempt(gateway, method, request, deadline)

    monkeypatch.setattr(Gateway, "attempt", pausing_once)
    if misses_a_record:
        pytest.raises(errors.Trimmed, finish, cursor.wait())
    else:
        assert finish(cursor.wait()).records == [b"new"]


def test_a_smaller_page_has_at_least_one_record(files):
    files.stream("acme/orders").append([bytes(100)] * 5)
    for wait in [False, True]:
        for max_bytes, count in [(0, 5), (1, 1), (250, 2)]:
            request = ReadRequest(stream="acme/orders", wait=wait, max_bytes=max_bytes)
            page = finish(files._operations._read("Read", request))
            assert (page.first, len(page.records), page.end) == (0, count, 5)


def test_tasks_append_read_and_follow(cluster):
    records = [b"%d" % n for n in range(3000)]

    async def follow(stream):
        following = stream.follow()
        return [await anext(following) for _ in records]

    async def main():
        async with async_client(cluster, cluster.addresses) as client:
            stream = client.stream("acme/orders")
            followers = asyncio.gather(*(follow(stream) for _ in range(50)))
            for first in range(0, len(records), 1000):
                assert (await stream.append(records[first : first + 1000])).start == first
            assert await followers == [list(enumerate(records))] * 50
            await stream.trim(2999)
            assert [it async for it in stream.read()] == [(2999, b"2999")]
            assert await client.streams("acme") == {"acme/orders": await stream.info()}

    asyncio.run(main())
