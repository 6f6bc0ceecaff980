"""Only the client has the list of revoked names, as if a thief ran the gateway."""

import shutil
import socket
import textwrap
import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor

import pytest
from conftest import LONG, Cluster, eventually

import gridlog
from gridlog import errors
from gridlog._gateways import Gateway
from gridlog.v1 import namespace_pb2 as pb


@pytest.fixture
def own(cluster):
    """The client's folder of certificates."""
    return shutil.copytree(cluster.folder / "certs", cluster.folder / "own")


def client(own, address):
    tls = gridlog.Tls(own / "ca.pem", own / "shop.pem")
    return gridlog.Client([address], tls=tls, timeout=1)


def outcome(files) -> str:
    try:
        files.stat("/acme")
        return "served"
    except errors.Unavailable as error:
        return str(error)


def test_a_gateway_that_is_revoked_loses_its_open_connection(cluster, own):
    with client(own, cluster.addresses[0]) as files:
        eventually(lambda: outcome(files) == "served")
        cluster.run("certs", "--dir", own, "revoke", "gateway")
        eventually(lambda: "has been revoked" in outcome(files))


def test_a_revoked_gateway_cannot_take_the_place_of_a_good_one(cluster, own):
    cluster.run("certs", "gateway", "good")
    cluster.run("certs", "--dir", own, "revoke", "gateway")
    # No other socket will take a port on this host.
    address = cluster.spawn("gateway", "--as", "good", "--listen", "127.0.77.2:0")
    with client(own, address) as files:
        eventually(lambda: outcome(files) == "served")
        cluster.processes[-1].kill()
        cluster.processes[-1].wait()
        cluster.spawn("gateway", "--listen", address)
        # gRPC dials again by itself, before the client has looked at the new certificate.
        assert outcome(files) != "served"

        # A renewed certificate is taken up.
        cluster.processes[-1].kill()
        cluster.processes[-1].wait()
        cluster.run("certs", "gateway", "good", "--force")
        cluster.spawn("gateway", "--as", "good", "--listen", address)
        eventually(lambda: outcome(files) == "served")


def test_a_gateway_that_is_revoked_loses_the_watches_that_it_serves(cluster, own):
    with client(own, cluster.addresses[0]) as files:
        files.timeout = LONG
        watch = files.watch("/acme")
        files.mkdir("/acme/before")
        changes, ending = iter(watch), Future()
        assert next(changes).path == "/acme/before"
        watch._timeout = 1
        cluster.run("certs", "--dir", own, "revoke", "gateway")

        def wait():
            try:
                ending.set_result(next(changes))
            except errors.Error as error:
                ending.set_exception(error)

        threading.Thread(target=wait, daemon=True).start()
        pytest.raises(errors.Unavailable, ending.result, LONG)


@pytest.mark.parametrize("step", ["_as_stranger", "_ask"])
def test_a_revocation_holds_for_a_thread_that_is_checking_or_calling(
    cluster, own, monkeypatch, step
):
    """A thief chooses when to answer, and so can do that just after the client has read the list."""
    original = getattr(Gateway, step)

    def as_another_thread_learns(gateway, *args):
        monkeypatch.undo()
        answer = original(gateway, *args)
        cluster.run("certs", "--dir", own, "revoke", "gateway")
        eventually(lambda: "has been revoked" in outcome(files))
        return answer

    with client(own, cluster.addresses[0]) as files:
        eventually(lambda: outcome(files) == "served")
        gateway = files._gateways.current()
        gateway.answering = False
        monkeypatch.setattr(Gateway, step, as_another_thread_learns)
        with pytest.raises((errors.Unavailable, errors.Unknown), match="has just been revoked"):
            gateway.attempt("Stat", pb.StatRequest(path="/acme"), time.monotonic() + LONG)
        assert outcome(files) != "served"


def test_a_resolver_that_hangs_holds_up_no_call_beyond_its_timeout(cluster, own, monkeypatch):
    cluster.run("certs", "--dir", own, "revoke", "stolen", "--force")
    resolve, mended, lookups = socket.getaddrinfo, threading.Event(), []

    def hang(*args, **options):
        lookups.append(mended.is_set() or mended.wait(LONG))
        return resolve(*args, **options)

    monkeypatch.setattr(socket, "getaddrinfo", hang)
    with client(own, cluster.addresses[0]) as files:
        assert outcome(files) != "served" and not lookups
        mended.set()
        eventually(lambda: outcome(files) == "served")


@pytest.mark.parametrize("revoked", ["", "revoked: stolen\n"])
def test_files_that_are_cut_short_are_ignored(cluster, own, revoked):
    (own / "ca.pem").write_text((own / "ca.pem").read_text() + revoked, "utf-16", newline="\r\n")
    with client(own, cluster.addresses[0]) as files:
        for name in ["ca.pem", "shop.pem"]:
            (own / name).write_bytes((own / name).read_bytes()[:200])
        gateway = files._gateways.current()
        gateway._trust._read_at -= LONG
        gateway._dial()
        eventually(lambda: outcome(files) == "served")


def test_an_authority_that_is_commented_out_loses_its_watches(cluster, own):
    other = Cluster(cluster.folder / "other")
    other.spawn("up", "--tls", "--plain", "--dir", other.folder)
    other.stop()
    with client(own, cluster.addresses[0]) as files:
        files.timeout = LONG
        watch = files.watch("/acme")
        files.mkdir("/acme/before")
        changes = iter(watch)
        assert next(changes)
        commented = textwrap.indent((own / "ca.pem").read_text(), "# ")
        (own / "ca.pem").write_text(commented + (other.folder / "certs/ca.pem").read_text())
        files.timeout = watch._timeout = 1
        eventually(lambda: outcome(files) != "served")
        pytest.raises(errors.Unavailable, ThreadPoolExecutor().submit(next, changes).result, LONG)


def test_an_address_that_only_grpc_could_follow_is_refused_at_once(cluster, own):
    with pytest.raises(ValueError, match="HOST:PORT"):
        client(own, f"ipv4:{cluster.addresses[0]}")
    cluster.run("certs", "--dir", own, "revoke", "retired", "--force")
    with client(own, f"dns:///{cluster.addresses[0]}") as files:
        eventually(lambda: outcome(files) == "served")


def test_a_gateway_of_another_authority_is_not_pinned(cluster, own):
    other = cluster.folder / "other"
    cluster.spawn("up", "--tls", "--dir", other)
    shutil.copy(other / "certs/ca.pem", own)
    with open(own / "ca.pem", "a") as file:
        file.write("revoked: retired\n")
    with client(own, cluster.addresses[0]) as files:
        eventually(lambda: "CERTIFICATE_VERIFY_FAILED" in outcome(files))
