"""A lease knows what its own client has done to its file."""

import threading

import pytest
from conftest import LONG, eventually

import gridlog
from gridlog import errors
from gridlog._sessions import Sessions

# No renewal comes in time to correct what the lease believes.
TERM = 10 * LONG


def after_each(monkeypatch, name, then):
    """Calls `then` when the cluster has run such a write, and its caller does not yet know."""
    write = Sessions.write

    def watched(self, method, *args):
        answer = write(self, method, *args)
        if method == name:
            then()
        return answer

    monkeypatch.setattr(Sessions, "write", watched)


def lose_the_answer():
    raise errors.Unknown("no answer came")


def test_a_lease_ends_with_the_file_that_its_client_deletes_or_replaces(files, monkeypatch):
    for name in "abct":
        files.create(f"/acme/{name}")
    with files.lease("/acme/a", TERM) as lease:
        pytest.raises(errors.Exists, files.rename, "/acme/t", "/acme/a", to_token=lease.token)
        files.rename("/acme/a", "/acme/a", replace=True, to_token=lease.token)
        assert lease.held
        files.rename("/acme/t", "/acme/a", replace=True, to_token=lease.token)
        assert not lease.held and lease.lost.is_set()

    with files.lease("/acme/b", TERM) as lease, monkeypatch.context() as patch:
        meanwhile = []
        after_each(patch, "Delete", lambda: meanwhile.append(lease.held))
        files.delete("/acme/b", token=lease.token)
        assert meanwhile == [False] and not lease.held

    lease = files.lease("/acme/c", TERM)
    after_each(monkeypatch, "Delete", lose_the_answer)
    pytest.raises(errors.Unknown, files.delete, "/acme/c", token=lease.token)
    assert not lease.held and lease.lost.is_set()


def test_a_lease_follows_its_clients_renames(files, monkeypatch):
    files.mkdir("/acme/d")
    for name in ("t", "taken", "dd"):
        files.create(f"/acme/{name}")
    with files.lease("/acme/t", TERM) as lease, files.lease("/acme/dd", TERM):
        pytest.raises(errors.Exists, files.rename, "/acme/t", "/acme/taken", token=lease.token)
        files.rename("/acme/t", "/acme/d/b", token=lease.token)
        files.rename("/acme/d", "/acme/e")
        assert lease.held
    assert not files.stat("/acme/e/b").HasField("lease")

    # A release, like a renewal, finds the file while the rename's answer is on its way.
    with files.lease("/acme/e/b", TERM) as lease, monkeypatch.context() as patch:
        after_each(patch, "Rename", lease.release)
        files.rename("/acme/e/b", "/acme/e/c", token=lease.token)
    assert not files.stat("/acme/e/c").HasField("lease")

    with files.lease("/acme/e/c", TERM) as lease:
        after_each(monkeypatch, "Rename", lose_the_answer)
        pytest.raises(errors.Unknown, files.rename, "/acme/e", "/acme/f")
        assert lease.held
    assert not files.stat("/acme/f/c").HasField("lease")


def test_a_renamed_file_is_renewed(files, monkeypatch):
    files.create("/acme/t")
    with files.lease("/acme/t", ttl=5) as lease:
        files.rename("/acme/t", "/acme/b", token=lease.token)
        renewals = []
        after_each(monkeypatch, "LeaseRenew", lambda: renewals.append(1))
        eventually(lambda: renewals or lease.lost.is_set())
        assert lease.held


def test_a_lease_is_not_followed_into_another_tenants_volume(cluster, files):
    cluster.run("mkdir", "-p", "/private")
    files.mkdir("/acme/d")
    file = files.create("/acme/d/f")
    token = files.lease("/acme/d/f", LONG).token
    cluster.run("mv", "/acme/d", "/private/d")
    with pytest.raises(errors.LeaseLost):
        files.set_attr("/acme/d/f", size=1, id=file, token=token)


def test_leaving_a_block_never_says_that_nothing_was_done(cluster, files, monkeypatch):
    def fail():
        raise errors.Unavailable("no gateway answers")

    files.create("/acme/f")
    with monkeypatch.context() as patch:
        after_each(patch, "SetAttr", lose_the_answer)
        after_each(patch, "LeaseRelease", fail)
        with pytest.raises(errors.Unknown), files.lease("/acme/f", TERM) as lease:
            files.set_attr("/acme/f", size=1, token=lease.token)
        with files.lease("/acme/f", TERM):
            pass
    with pytest.raises(errors.LeaseLapsed) as raised, files.lease("/acme/f", TERM) as lease:
        cluster.run("lease", "release", "/acme/f", "--token", str(lease.token))
    assert not isinstance(raised.value, errors.NoEffect)


def test_a_lease_is_lost_while_its_renewal_is_held_up(files, monkeypatch):
    ended = threading.Event()
    after_each(monkeypatch, "LeaseRenew", ended.wait)
    files.create("/acme/f")
    assert files.lease("/acme/f", 1).lost.wait(LONG)
    ended.set()


def test_a_recursive_delete_ends_another_clients_lease_only_on_request(cluster, files):
    tls = gridlog.Tls(cluster.folder / "certs/ca.pem", cluster.folder / "certs/shop.pem")
    with gridlog.Client(cluster.addresses, tls=tls, timeout=LONG) as other:
        for delete in (
            lambda: files.delete("/acme/d", recursive=True),
            lambda: files.commit(gridlog.Txn().delete("/acme/d", recursive=True)),
            lambda: other.delete("/acme/d", recursive=True, break_leases=True),
        ):
            files.mkdir("/acme/d")
            files.create("/acme/d/lock")
            lease = files.lease("/acme/d/lock", TERM)
            pytest.raises(errors.LeaseHeld, other.delete, "/acme/d", recursive=True)
            assert lease.held
            delete()
            pytest.raises(errors.NotFound, files.stat, "/acme/d")
