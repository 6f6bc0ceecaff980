import copy
import itertools
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import grpc
import pytest
from conftest import LONG, eventually

from gridlog import errors
from gridlog._gateways import Gateway
from gridlog.v1 import namespace_pb2 as pb

FILE = "/acme/file"


def lose_answers(monkeypatch, lose):
    """Lets each SetAttr run, and then loses its answer if `lose` says so."""
    attempt = Gateway.attempt

    def lossy(gateway, method, request, deadline):
        answer = attempt(gateway, method, request, deadline)
        if method == "SetAttr" and lose(request):
            raise errors.Unknown("the connection broke")
        return answer

    monkeypatch.setattr(Gateway, "attempt", lossy)


def test_operations_answer_or_raise_typed_errors(files):
    files.mkdir("/acme/d")
    made = files.create(FILE, size=7)
    pytest.raises(errors.Exists, files.create, FILE)
    pytest.raises(errors.VersionMismatch, files.delete, FILE, if_version=made + 1)
    pytest.raises(errors.Denied, files.stat, "/rival")
    pytest.raises(errors.Invalid, files.create, "/acme" * 2**18)
    files.rename(FILE, "/acme/d/moved")
    assert files.stat("/acme/d/moved").id == made

    files.set_quota("/acme/d", bytes=7)
    assert files.quota("/acme/d").used_bytes == 7
    pytest.raises(errors.QuotaExceeded, files.create, "/acme/d/more", size=1)
    files.delete("/acme/d/moved", if_version=made)

    names = [f"{n:04}" for n in range(2500)]
    entries = [pb.NewEntry(directory="/acme/d", name=name, kind=pb.KIND_FILE) for name in names]
    files.import_entries("/acme", entries)
    assert [entry.name for entry in files.list("/acme/d")] == names


def test_an_import_needs_no_timeout(files):
    files.timeout = float("inf")
    files.import_entries("/acme", [pb.NewEntry(directory="/acme", name="new", kind=pb.KIND_FILE)])
    assert files.stat("/acme/new").kind == pb.KIND_FILE


def test_a_guard_does_not_match_the_file_that_has_replaced_its_own(files):
    old, new = files.create(FILE), files.create("/acme/new")
    for guard in {"if_id": old}, {"if_version": old}, {"to_if_id": new}, {"to_if_version": new}:
        pytest.raises(
            errors.VersionMismatch, files.rename, "/acme/new", FILE, replace=True, **guard
        )
    assert files.rename("/acme/new", FILE, replace=True, if_id=new, to_if_version=old) == new
    for write in files.delete, files.set_attr:
        pytest.raises(errors.VersionMismatch, write, FILE, if_id=old)
        pytest.raises(errors.VersionMismatch, write, FILE, if_version=old)
    pytest.raises(errors.VersionMismatch, files.lease, FILE, 10, if_id=old)
    files.mkdir("/acme/d")
    pytest.raises(errors.VersionMismatch, files.set_quota, "/acme/d", if_id=old)


def test_entries_keep_data_and_extended_attributes_and_the_feed_shows_them(files):
    changes = iter(files.watch("/acme"))
    files.create(FILE, group=3, data=b"\xff", xattrs={"a": b"1", "b": b"2"})
    files.set_attr(FILE, mtime_ms=4, xattrs={"a": None, "c": b""})
    files.symlink("/acme/link", "../x")
    pytest.raises(errors.Invalid, files.set_attr, FILE, data=bytes(4097))
    pytest.raises(TypeError, files.set_attr, FILE, if_verison=1)
    file, link = (entry.attributes for entry in files.list("/acme", full=True))
    assert (file.group, file.mtime_ms, file.data) == (3, 4, b"\xff")
    assert file.xattrs == {"b": b"2", "c": b""} and file == files.stat(FILE, full=True)
    assert (link.kind, link.target, files.stat(FILE).data) == (pb.KIND_SYMLINK, "../x", b"")
    made, changed, linked = (change.written for change in itertools.islice(changes, 3))
    assert (made.data, changed.remove_xattrs, linked.data) == (b"\xff", ["a"], b"../x")


def test_every_write_runs_once_through_a_leader_kill_and_a_gateway_kill(cluster, files):
    files.create(FILE)
    versions, stop, watch = [], threading.Event(), files.watch(FILE)

    def write():
        while not stop.is_set():
            versions.append(files.set_attr(FILE))

    def progress():
        before = len(versions)
        eventually(lambda: len(versions) > before + 200)

    with ThreadPoolExecutor(16) as pool:
        writers = [pool.submit(write) for _ in range(16)]
        try:
            progress()
            cluster.kill_leader()
            progress()
            # The client may be on either, so it is frozen out of one before the other is killed.
            cluster.gateways[1].send_signal(signal.SIGSTOP)
            progress()
            cluster.gateways[1].send_signal(signal.SIGCONT)
            cluster.gateways[0].kill()
            progress()
        finally:
            stop.set()
    for writer in writers:
        writer.result()
    # The feed shows every run, whether or not anybody was told of it.
    files.delete(FILE)
    runs = itertools.takewhile(lambda change: change.op == pb.Change.OP_SET_ATTR, watch)
    assert sorted(versions) == [change.version for change in runs]


def test_a_write_whose_answers_are_lost_runs_once_however_many_others_pass_it(files, monkeypatch):
    made = files.create(FILE)
    passed = threading.Event()
    lose_answers(monkeypatch, lambda request: request.path == FILE and not passed.is_set())
    with ThreadPoolExecutor(32) as pool:
        stuck = pool.submit(files.set_attr, FILE)
        eventually(lambda: files.stat(FILE).version != made)
        first_run = files.stat(FILE).version
        # They are more than a session remembers. Those to the volume are slow transactions.
        files.create("/acme/other")
        list(pool.map(files.set_attr, ["/acme"] * 1500 + ["/acme/other"] * 7500))
        # The session's floor follows its writes about once a second. This one would have raised it.
        time.sleep(1)
        files.set_attr("/acme")
        passed.set()
    assert stuck.result() == files.stat(FILE).version == first_run


def test_a_reverted_client_never_gets_the_answer_to_a_write_that_it_has_forgotten(files):
    outcomes = set()
    for path in (f"/acme/{it}" for it in range(40)):
        files.set_attr("/acme")
        own = files._sessions._own()
        snapshot = copy.deepcopy(own.current)
        files.create(path)
        own.current = snapshot
        with pytest.raises((errors.Exists, errors.SessionExpired)) as raised:
            files.create(path)
        outcomes.add(raised.type)
    assert errors.Exists in outcomes


def test_a_session_is_replaced_when_its_numbers_are_used_up(files):
    files.set_attr("/acme")
    first = files._sessions._own().current
    first.last, first.floor = 2**23 - 2, 2**23 - 1
    for _ in range(2):
        files.set_attr("/acme")
    assert first.last == 2**23 - 1 and files._sessions._own().current is not first


def test_writes_give_their_floor_and_close_ends_the_session(files, monkeypatch):
    sent, attempt = {}, Gateway.attempt

    def recorded(gateway, method, request, deadline):
        sent[method] = request
        return attempt(gateway, method, request, deadline)

    monkeypatch.setattr(Gateway, "attempt", recorded)
    for _ in range(3):
        files.set_attr("/acme")
    files.close()
    identity = sent["SetAttr"].identity
    assert (identity.floor, identity.seq >> (17 + 24)) == (identity.seq, 3)
    assert sent["CloseSession"].client == sent["SetAttr"].identity.client


def test_unknown_is_told_from_did_not_happen(cluster, files, monkeypatch):
    def kill_gateways(_):
        for gateway in cluster.gateways:
            gateway.kill()
            gateway.wait()
        return True

    files.create(FILE)
    lose_answers(monkeypatch, kill_gateways)
    files.timeout = 1
    pytest.raises(errors.MayHaveHappened, files.set_attr, FILE)
    pytest.raises(errors.Unavailable, files.set_attr, FILE)


def test_a_lease_is_renewed_through_faults_and_its_holder_hears_when_it_cannot_be(cluster, files):
    files.create(FILE)
    with files.lease(FILE, ttl=5) as lease:
        past_the_first_term = time.monotonic() + 6
        cluster.kill_leader()
        cluster.gateways[0].kill()
        while time.monotonic() < past_the_first_term:
            pytest.raises(errors.LeaseHeld, files.set_attr, FILE)
        assert lease.held
        files.set_attr(FILE, token=lease.token)

    lease = files.lease(FILE, ttl=1)
    cluster.gateways[1].kill()
    eventually(lambda: "lease" not in cluster.run("stat", FILE))
    assert not lease.held
    assert lease.lost.wait(LONG)


def test_a_watch_sees_each_change_once_through_a_leader_kill_and_a_gateway_kill(cluster, files):
    files.create(FILE)
    watch = files.watch(FILE)
    pytest.raises(errors.Denied, files.watch, "/")
    pytest.raises(errors.Trimmed, files.watch, FILE, after=0)

    changes, faults = iter(watch), {10: cluster.gateways[0].kill, 20: cluster.kill_leader}
    for step in range(30):
        if step in faults:
            faults[step]()
        assert files.set_attr(FILE) == next(changes).version
    files.delete(FILE)
    assert next(iter(files.watch(FILE, after=watch.position))).op == pb.Change.OP_DELETE


def test_a_write_that_never_left_the_process_fails_at_once_and_definitely(files, monkeypatch):
    attempt, numbers = Gateway.attempt, []

    def counting(gateway, method, request, deadline):
        if method == "Create":
            numbers.append(request.identity.seq)
        return attempt(gateway, method, request, deadline)

    monkeypatch.setattr(Gateway, "attempt", counting)
    files.create("/acme/first")
    for path in ["/acme/\udcff", b"/acme/\xff", 7, "/acme" * 2**18]:
        for call in [files.create, files.stat, files.watch]:
            pytest.raises(errors.Invalid, call, path)
    for size in [-1, 2**64, "7"]:
        pytest.raises(errors.Invalid, files.create, FILE, size=size)
    for ttl in [-1, float("nan"), float("inf")]:
        pytest.raises(errors.Invalid, files.lease, "/acme/first", ttl)
    files.create("/acme/second")
    assert [seq >> (17 + 24) for seq in numbers] == [1, 2]
    files.close()
    pytest.raises(errors.Unavailable, files.create, FILE)
    assert len(numbers) <= 3


def test_a_local_failure_does_not_hide_an_earlier_attempt_that_may_have_run(files, monkeypatch):
    files.create(FILE)
    lose_answers(monkeypatch, lambda _: files.close() or True)
    pytest.raises(errors.Unknown, files.set_attr, FILE)


def test_a_write_is_not_in_doubt_if_no_gateway_could_be_reached(cluster, files):
    files.create(FILE)
    for gateway in cluster.gateways:
        gateway.kill()
        gateway.wait()
    # A call made behind the client's back shows when gRPC has noticed.
    with pytest.raises(grpc.RpcError):
        files._gateways.current().stub.Stat(pb.StatRequest(path=FILE), timeout=LONG)
    files.timeout = 1
    pytest.raises(errors.Unavailable, files.delete, FILE)


def test_a_release_that_has_failed_is_made_again_by_the_next_call(files, monkeypatch):
    def deny(*_):
        raise errors.Denied("the certificate is being replaced")

    files.create(FILE)
    lease = files.lease(FILE, ttl=10 * LONG)
    with monkeypatch.context() as patch:
        patch.setattr(Gateway, "attempt", deny)
        pytest.raises(errors.Denied, lease.release)
    lease.release()
    assert not files.stat(FILE).HasField("lease")
    lease.release()
