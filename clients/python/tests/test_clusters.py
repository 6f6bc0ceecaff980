"""A client stays with one cluster."""

import tomllib

import pytest
from conftest import LONG, eventually

import gridlog
from gridlog import errors


def eventually_refused(call, *args):
    """On a busy machine, the time may be up before the other cluster's gateway has answered."""

    def is_refused():
        with pytest.raises((errors.OtherCluster, errors.Unavailable, errors.Unknown)) as failure:
            call(*args)
        return failure.type is errors.OtherCluster

    eventually(is_refused)


def test_another_clusters_gateway_at_the_same_address_is_sent_nothing(new_cluster):
    own, other = new_cluster("--plain"), new_cluster("--plain")
    writer, reader = (gridlog.Client(own.addresses, timeout=LONG) for _ in range(2))
    writer.create("/acme/first")
    reader.stat("/acme/first")
    writer.timeout = reader.timeout = 1

    own.gateways[0].kill()
    own.gateways[0].wait()
    other.spawn("gateway", "--listen", own.addresses[0])
    eventually_refused(reader.stat, "/acme/first")
    eventually_refused(reader.watch, "/acme")
    eventually_refused(writer.create, "/acme/astray")
    # As when gRPC has dialled again between two calls, and no health check is due.
    writer._gateways.current().answering = True
    eventually_refused(writer.create, "/acme/astray")
    assert "astray" not in other.run("ls", "/acme")


def test_a_client_passes_over_another_clusters_gateway_even_if_that_answers_first(new_cluster):
    own, other = new_cluster("--plain"), new_cluster("--plain")
    name = tomllib.loads((own.folder / "cluster.toml").read_text())["cluster"]
    with gridlog.Client(other.addresses + own.addresses, timeout=LONG, cluster=name) as files:
        files.create("/acme/first")
    assert "first" in own.run("ls", "/acme")
    pytest.raises(ValueError, gridlog.Client, own.addresses, cluster="production")
