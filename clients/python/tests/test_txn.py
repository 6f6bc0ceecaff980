"""Transactions, recursive deletes and the trash."""

import pytest
from conftest import LONG

from gridlog import Txn, errors


def test_a_job_commits_only_while_it_holds_its_lock(files):
    staged = files.mkdir("/acme/job/staging", parents=True)
    files.mkdir("/acme/job/output/old", parents=True)
    for path in ("/acme/lock", "/acme/job/staging/part"):
        files.create(path)
    with files.lease("/acme/lock", LONG) as lock, files.lease("/acme/job/staging/part", LONG):
        job = Txn().rename("/acme/job/staging", "/acme/job/output", exchange=True)
        job.check("/acme/lock", token=lock.token).create("/acme/done", data=b"1")
        results = files.commit(job)
    assert results[2].id == files.stat("/acme/done").id
    assert pytest.raises(errors.LeaseLost, files.commit, job).value.index == 1
    assert files.stat("/acme/job/output").id == staged
    assert not files.stat("/acme/job/output/part").HasField("lease")
    pytest.raises(errors.Invalid, files.commit, Txn())
    pytest.raises(errors.Invalid, Txn().delete, "/acme/done", if_verison=1)


def test_a_subtree_comes_back_from_the_trash(cluster, files):
    pytest.raises(errors.Denied, files.set_trash, "/acme", 3600)
    cluster.run("trash", "set", "/acme", "--keep", "3600")
    files.mkdir("/acme/a/b", parents=True)
    made = files.create("/acme/a/b/f")
    with files.lease("/acme/a/b/f", LONG) as lease:
        files.delete("/acme/a", recursive=True)
        assert not lease.held
    [entry] = files.trash("/acme")
    files.undelete(entry.id, entry.path)
    assert files.stat("/acme/a/b/f").id == made
    files.delete("/acme/a", recursive=True, permanent=True)
    assert not list(files.trash("/acme"))


def test_a_lease_follows_another_clients_rename(cluster, files):
    files.mkdir("/acme/d")
    made = files.create("/acme/d/f")
    with files.lease("/acme/d/f", LONG) as lease:
        cluster.run("mv", "/acme/d", "/acme/e")
        files.set_attr("/acme/d/f", size=7, id=made, token=lease.token)
    found = files.stat("/acme/e/f")
    assert found.size == 7 and not found.HasField("lease")
