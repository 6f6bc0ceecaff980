"""A client that its process has taken through a fork."""

import os
import signal
import traceback

import pytest
from conftest import LONG

from gridlog import errors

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
