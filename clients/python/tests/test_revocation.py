"""Only the client has the list of revoked names, as if a thief ran the gateway."""

import shutil

import pytest
from conftest import eventually

import gridlog
from gridlog import errors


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
