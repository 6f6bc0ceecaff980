"""Imports into a split volume."""

import time

from conftest import LONG

from gridlog import errors
from gridlog._gateways import Gateway
from gridlog.v1 import namespace_pb2 as pb

ENTRIES = [pb.NewEntry(directory="/acme", name=name, kind=pb.KIND_FILE) for name in "axby"]


def intercept_imports(monkeypatch, first):
    """`first` takes the place of the first attempt. Returns each one's number and time left."""
    attempt, attempts = Gateway.attempt, []

    def intercepted(gateway, method, request, deadline):
        if method == "Import":
            attempts.append((request.identity.seq, deadline - time.monotonic()))
            if len(attempts) == 1:
                first(lambda: attempt(gateway, method, request, deadline))
        return attempt(gateway, method, request, deadline)

    monkeypatch.setattr(Gateway, "attempt", intercepted)
    return attempts


def test_an_import_whose_answer_is_lost_does_not_run_again(cluster, files, monkeypatch):
    def lose_answer(send):
        assert send().created == 4
        cluster.run("rm", "/acme/x")
        raise errors.Unknown("the connection broke")

    cluster.run("split", "/acme", "--at", "m")
    intercept_imports(monkeypatch, lose_answer)
    assert files.import_entries("/acme", ENTRIES).created == 4
    assert [entry.name for entry in files.list("/acme")] == ["a", "b", "y"]


def test_a_refused_import_gets_a_new_number_and_all_the_time(cluster, files, monkeypatch):
    def refuse(_):
        raise errors.Overloaded("it is too wide")

    cluster.run("split", "/acme", "--at", "m")
    attempts = intercept_imports(monkeypatch, refuse)
    assert files.import_entries("/acme", ENTRIES).created == 4
    assert attempts[0][0] != attempts[1][0]
    assert attempts[0][1] > LONG / 4
