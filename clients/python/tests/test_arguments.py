"""A request has the values that it was given, and a missing one destroys nothing."""

import asyncio

import grpc
import pytest
from conftest import LONG, eventually
from test_sharing import async_client

import gridlog
from gridlog import errors
from gridlog.v1 import namespace_pb2 as pb


def test_a_missing_value_is_refused_by_the_client_and_by_the_gateway(new_cluster):
    with gridlog.Client(new_cluster("--plain").addresses, timeout=LONG) as files:
        files.set_trash("/acme", 600)
        files.create("/acme/f")
        files.delete("/acme/f")
        for call in [
            lambda: files.set_trash("/acme", None),
            lambda: files.set_collection("/acme", None),
            lambda: files.collect("/acme", print, min_age_s=None),
            lambda: files.stream("acme").trim(None),
            lambda: gridlog.Txn().rename("/acme/a", "/acme/b", replace=True, exchange=None),
        ]:
            pytest.raises(errors.Invalid, call).match("cannot be None")
        stub = files._gateways.current().stub
        for call, kind in (
            (stub.TrashSet, pb.TrashSetRequest),
            (stub.CollectSet, pb.CollectSetRequest),
        ):
            pytest.raises(grpc.RpcError, call, kind(path="/acme")).match("must be given")
        assert len(list(files.trash("/acme"))) == 1


def plan_with_reused_arguments(calls):
    entries, xattrs, txn, planned = [], {}, gridlog.Txn(), []
    for name in "ab":
        entries.append(pb.NewEntry(directory="/acme", name=f"{name}i", kind=pb.KIND_FILE))
        xattrs["sum"] = name.encode()
        planned.append(calls.import_entries("/acme", entries))
        planned.append(calls.create(f"/acme/{name}", xattrs=xattrs))
        planned.append(calls.commit(txn.create(f"/acme/{name}t")))
        entries.pop().name = "changed"
        txn.ops.clear()
    return planned


@pytest.mark.parametrize("way", ["batch", "asyncio"])
def test_a_call_that_is_made_later_keeps_its_arguments(cluster, files, way):
    async def gather():
        async with async_client(cluster, cluster.addresses) as client:
            await asyncio.gather(*plan_with_reused_arguments(client))

    if way == "batch":
        plan_with_reused_arguments(batch := files.batch())
        batch.run()
    else:
        asyncio.run(gather())
    assert [it.name for it in files.list("/acme")] == ["a", "ai", "at", "b", "bi", "bt"]
    assert files.stat("/acme/a", full=True).xattrs["sum"] == b"a"


@pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")
def test_a_page_of_dead_files_is_forgotten_only_after_a_coroutine_has_erased_it(new_cluster):
    files, erased = gridlog.AsyncClient(new_cluster("--plain").addresses, timeout=LONG), []

    async def erase(page):
        erased.extend(it.id for it in page)

    with files.blocking as blocking:
        blocking.set_collection("/acme", True)
        file = blocking.create("/acme/f")
        blocking.delete("/acme/f")
        eventually(lambda: blocking.dead_page("/acme").entries)
        pytest.raises(TypeError, blocking.collect, "/acme", erase, min_age_s=0)
        pytest.raises(TypeError, blocking.collect, "/acme", lambda page: (yield), min_age_s=0)
        asyncio.run(files.collect("/acme", erase, min_age_s=0))
        assert erased == [file] and not blocking.dead_page("/acme").entries


def test_forgetting_a_page_says_whether_it_was_still_there(new_cluster):
    with gridlog.Client(new_cluster("--plain").addresses, timeout=LONG) as files:
        files.set_collection("/acme", True)
        files.create("/acme/f")
        files.delete("/acme/f")
        receipt = files.dead_page("/acme").receipt
        assert [files.forget("/acme", receipt) for _ in range(2)] == [True, False]


def test_invalid_says_what_was_wrong(files):
    files.create("/acme/f")
    twice = gridlog.Txn().create("/acme/g").delete("/acme/g")
    for cause, call in {
        "a name is empty": lambda: files.create("/acme//f"),
        "4,096 bytes": lambda: files.create("/acme/g", data=bytes(5000)),
        "go with `recursive`": lambda: files.delete("/acme/f", permanent=True),
        "needs a `token`": lambda: files.set_attr("/acme/f", id=7),
        "overlaps step 0": lambda: files.commit(twice),
        "are not names": lambda: files.watch("/acme/.."),
    }.items():
        with pytest.raises(errors.Invalid, match=cause):
            call()
