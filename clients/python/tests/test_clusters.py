"""A client stays with one cluster."""

import shutil
import tomllib
from concurrent.futures import ThreadPoolExecutor

import grpc
import pytest
from conftest import LONG, eventually
from grpc_health.v1 import health, health_pb2_grpc

import gridlog
from gridlog import errors
from gridlog.v1 import namespace_pb2 as pb
from gridlog.v1 import namespace_pb2_grpc
from gridlog.watch import Watch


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


def test_a_cluster_that_was_formatted_again_is_another_cluster(new_cluster):
    cluster = new_cluster("--plain")
    writer, reader = (gridlog.Client(cluster.addresses, timeout=LONG) for _ in range(2))
    writer.create("/acme/first")
    reader.stat("/acme/first")
    writer.timeout = reader.timeout = 1

    cluster.stop()
    for node in cluster.folder.glob("node-?"):
        shutil.rmtree(node)
    for name in ["node-0", "node-1", "node-2"]:
        cluster.run("format", "--name", name, "--data", cluster.folder / name)
    cluster.spawn("up", "--dir", cluster.folder)
    cluster.run("mkdir", "/acme")
    cluster.spawn("gateway", "--listen", cluster.addresses[0])
    eventually_refused(reader.stat, "/acme")
    eventually_refused(reader.watch, "/acme")
    eventually_refused(writer.create, "/acme/astray")
    with gridlog.Client(cluster.addresses, timeout=LONG) as files:
        pytest.raises(errors.NotFound, files.stat, "/acme/astray")


def test_a_client_passes_over_another_clusters_gateway_even_if_that_answers_first(new_cluster):
    own, other = new_cluster("--plain"), new_cluster("--plain")
    name = tomllib.loads((own.folder / "cluster.toml").read_text())["cluster"]
    with gridlog.Client(other.addresses + own.addresses, timeout=LONG, cluster=name) as files:
        files.create("/acme/first")
    assert "first" in own.run("ls", "/acme")
    pytest.raises(ValueError, gridlog.Client, own.addresses, cluster="production")


class OldGateway(namespace_pb2_grpc.NamespaceServicer):
    """It neither names its cluster, nor reads the name in a call."""

    def OpenSession(self, request, context):
        return pb.OpenSessionResponse(client=1, idle_ms=60_000, remembered=1024)

    def Create(self, request, context):
        return pb.CreateResponse(id=1)

    def Stat(self, request, context):
        context.set_trailing_metadata([("gridlog-error", "not_found")])
        context.abort(grpc.StatusCode.NOT_FOUND, "not_found: there is no such name")

    def Watch(self, request, context):
        yield pb.WatchResponse(position=9, changes=[pb.Change(position=9)])


def test_a_gateway_that_is_too_old_to_refuse_the_client_is_not_believed(new_cluster):
    own = new_cluster("--plain")
    files = gridlog.Client(own.addresses, timeout=LONG)
    files.stat("/acme")
    files.timeout = 1

    own.gateways[0].kill()
    own.gateways[0].wait()
    old = grpc.server(ThreadPoolExecutor())
    namespace_pb2_grpc.add_NamespaceServicer_to_server(OldGateway(), old)
    health_pb2_grpc.add_HealthServicer_to_server(health.HealthServicer(), old)
    old.add_insecure_port(own.addresses[0])
    old.start()
    try:
        eventually_refused(files.stat, "/acme")
        for call in [files.stat, files.watch, files.create]:
            # As when gRPC has dialled again between two calls, and no health check is due.
            files._gateways.current().answering = True
            eventually_refused(call, "/acme/astray")
    finally:
        old.stop(None).wait()


def test_a_watch_takes_nothing_from_a_stream_that_names_no_cluster(monkeypatch):
    def open_elsewhere(watch, request):
        """As when the address changes hands between a watch's opening and its stream."""
        files._gateways.current().answering = True
        return pb.WatchResponse()

    old = grpc.server(ThreadPoolExecutor())
    namespace_pb2_grpc.add_NamespaceServicer_to_server(OldGateway(), old)
    port = old.add_insecure_port("127.0.0.1:0")
    old.start()
    files = gridlog.Client([f"127.0.0.1:{port}"], timeout=1, cluster="7")
    monkeypatch.setattr(Watch, "_open", open_elsewhere)
    try:
        watch = files.watch("/acme")
        eventually_refused(lambda: next(iter(watch)))
        assert watch.position == 0
    finally:
        old.stop(None).wait()
