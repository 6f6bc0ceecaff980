"""A client that its process has taken through a fork."""

import os
import signal
import threading
import traceback
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import LONG

from gridlog import Client, errors
from gridlog._gateways import Gateway
from gridlog.v1 import namespace_pb2 as pb

pytestmark = pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")


def fork(work) -> int:
    if child := os.fork():
        return child
    try:
        signal.alarm(LONG)
        work()
    except BaseException:  # noqa: BLE001 - a child must never return into pytest.
        traceback.print_exc()
        os._exit(1)
    os._exit(0)


def join(child: int) -> None:
    assert os.waitpid(child, 0)[1] == 0


def test_a_parent_and_its_children_each_get_their_own_answers(files):
    def create_many(prefix):
        for number in range(50):
            path = f"/acme/{prefix}{number}"
            assert files.create(path) == files.stat(path).id

    files.create("/acme/first")
    children = [fork(lambda prefix=prefix: create_many(prefix)) for prefix in "ab"]
    create_many("c")
    for child in children:
        join(child)
    assert len(list(files.list("/acme"))) == 151


def test_a_child_that_closes_the_client_leaves_its_parents_session_open(files):
    files.create("/acme/first")
    join(fork(files.close))
    files.create("/acme/second")


def test_a_lease_stays_with_the_process_that_took_it(files):
    def let_go():
        assert not lease.held and lease.lost.is_set()
        lease.release()

    files.create("/acme/file")
    with files.lease("/acme/file", ttl=10 * LONG) as lease:
        join(fork(let_go))
        assert lease.held
        pytest.raises(errors.LeaseHeld, files.set_attr, "/acme/file")


def test_a_fork_cuts_a_stuck_call_short_and_it_goes_again(new_cluster, monkeypatch):
    cluster, ask, is_stuck = new_cluster(), Gateway._ask, threading.Event()

    def freeze_and_ask(gateway, link, method, request, timeout):
        if method == "Import" and not is_stuck.is_set():
            cluster.gateways[0].send_signal(signal.SIGSTOP)
            is_stuck.set()
        return ask(gateway, link, method, request, timeout)

    monkeypatch.setattr(Gateway, "_ask", freeze_and_ask)
    entries = [pb.NewEntry(directory="/acme", name="file", kind=pb.KIND_FILE)]
    with Client(cluster.addresses, timeout=LONG) as files, ThreadPoolExecutor(1) as thread:
        # An import's one attempt gets all its time, so a fork that waited for it would fail it.
        importing = thread.submit(files.import_entries, "/acme", entries)
        assert is_stuck.wait(LONG)
        join(fork(lambda: None))
        cluster.gateways[0].send_signal(signal.SIGCONT)
        assert importing.result().created == 1
