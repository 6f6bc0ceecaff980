"""The example store loses and leaks no blob, wherever its writers and collectors stop."""

import itertools
import multiprocessing
import os
import re
import signal
import sys
from pathlib import Path

import pytest
from conftest import LONG, Cluster, eventually

import gridlog
from gridlog import errors

sys.path.append(str(Path(__file__).parents[3] / "examples/blob-store"))
from blob_store import BlobStore

LEASE_S = 2


def stop_at(store, step, how):
    """Sends this process a signal after one of the store's calls."""
    steps = itertools.count()

    def counting(call):
        def counted(*args, **options):
            answer = call(*args, **options)
            if next(steps) == step:
                os.kill(os.getpid(), how)
            return answer

        return counted

    for name in ("create", "lease", "set_attr", "rename", "delete", "dead_page", "forget"):
        setattr(store.files, name, counting(getattr(store.files, name)))


def connect(addresses, folder):
    tls = gridlog.Tls(folder / "certs/ca.pem", folder / "certs/store.pem")
    return gridlog.Client(addresses, tls=tls, timeout=LONG)


@pytest.fixture
def files(cluster):
    """A collector needs a key for all volumes."""
    cluster.run("certs", "client", "store", "--all-volumes")
    with connect(cluster.addresses, cluster.folder) as client:
        yield client


def work(addresses, folder, step, how, path):
    # A stopped process is hung up on if the shell that began its process group ends.
    os.setpgrp()
    with connect(addresses, folder) as files:
        store = BlobStore(files, "/acme", folder / "contents", LEASE_S)
        stop_at(store, step, how)
        try:
            store.write(path, b"late") if path else store.collect(0)
        except (errors.NoEffect, errors.Unknown, FileNotFoundError):
            sys.exit(3)


def test_no_blob_is_lost_or_leaked_when_workers_are_killed_and_frozen(cluster, files):
    cluster.run("collect", "on", "/acme")
    cluster.run("trash", "set", "/acme", "--keep", "1")
    writer = BlobStore(files, "/acme", cluster.folder / "contents", LONG)
    collector = BlobStore(files, "/acme", cluster.folder / "contents", 0)
    cluster.run("split", "/acme", "--at", "a")
    stops = list(itertools.product(range(4), (signal.SIGKILL, signal.SIGSTOP)))
    paths = [f"/acme/f{number}" for number in range(len(stops))]
    files.mkdir("/acme/d/e", parents=True)
    for path in [*paths, *paths, "/acme/d/e/f", "/acme/d/g"]:
        writer.write(path, b"first")
    files.delete("/acme/d/e", recursive=True, permanent=True)
    files.delete("/acme/d", recursive=True)

    def start(step, how, path=None):
        arguments = (cluster.addresses, cluster.folder, step, how, path)
        workers.append(multiprocessing.get_context("spawn").Process(target=work, args=arguments))
        workers[-1].start()
        return workers[-1]

    def wait_until_stopped(worker):
        os.waitid(os.P_PID, worker.pid, os.WEXITED | os.WSTOPPED | os.WNOWAIT)

    def is_collected():
        collector.collect(0)
        # The trash frees what has expired a little later.
        return not [*files.list(collector.uploads)] and len(os.listdir(writer.blobs)) <= len(paths)

    workers = []
    try:
        for stop, path in zip(stops, paths, strict=True):
            wait_until_stopped(start(*stop, path))
        for stop in stops[:4]:
            wait_until_stopped(start(*stop))
        eventually(is_collected)
        contents = [writer.read(path) for path in paths]
        for worker in multiprocessing.active_children():
            os.kill(worker.pid, signal.SIGCONT)
            worker.join()
    finally:
        for worker in workers:
            worker.kill()
    eventually(is_collected)

    assert {worker.exitcode for worker in workers} <= {0, 3, -signal.SIGKILL}
    assert [writer.read(path) for path in paths] == contents and set(contents[:6]) == {b"first"}
    assert set(os.listdir(writer.blobs)) == {str(files.stat(path).id) for path in paths}
    assert not os.listdir(writer.staged)


def test_no_blob_is_lost_or_leaked_through_a_restore(new_cluster, tmp_path):
    old, new = new_cluster("--plain"), Cluster(tmp_path / "restored")
    old.run("collect", "on", "/acme", "--floor", "1h")
    with gridlog.Client(old.addresses, timeout=LONG) as files:
        store = BlobStore(files, "/acme", tmp_path / "acme")
        for name in "deleted", "mistake":
            store.write(f"/acme/{name}", b"contents")
        files.delete("/acme/deleted")
        old.run("backup", "--to", tmp_path / "backup")
        store.write("/acme/later", b"contents")
        files.delete("/acme/mistake")
        store.collect(0)
        assert len(os.listdir(store.blobs)) == 3

    new.env["XDG_STATE_HOME"] = str(tmp_path)
    said = new.run(
        "restore", "--from", tmp_path / "backup", "--dir", new.folder, "--generation", "1"
    )
    first, last = map(int, re.search(r"from (\d+) to (\d+)", said).groups())
    try:
        new.spawn("up", "--dir", new.folder)
        gateway = new.spawn("gateway", "--listen", "127.0.0.1:0")
        new.run("collect", "on", "/acme", "--floor", "0s")
        with gridlog.Client([gateway], timeout=LONG) as files:
            store = BlobStore(files, "/acme", tmp_path / "acme")
            store.sweep(range(first, last + 1))
            store.collect(0)
            assert os.listdir(store.blobs) == [str(files.stat("/acme/mistake").id)]
    finally:
        new.stop()


def test_an_abandoned_upload_keeps_its_contents_while_it_is_in_the_trash(new_cluster, tmp_path):
    cluster = new_cluster("--plain")
    cluster.run("collect", "on", "/acme")
    cluster.run("trash", "set", "/acme", "--keep", "3600")
    with gridlog.Client(cluster.addresses, timeout=LONG) as files:
        BlobStore(files, "/acme", tmp_path / "acme").write("/acme/report", b"contents")
        report = files.stat("/acme/report").id
        files.rename("/acme/report", "/acme/.uploads/moved-back")
        collector = BlobStore(files, "/acme", tmp_path / "acme", lease_s=-3600)
        collector.collect(0)
        assert not list(files.list("/acme/.uploads"))
        files.undelete(report, "/acme/report")
        assert collector.read("/acme/report") == b"contents"


def test_a_directory_among_the_uploads_does_not_stop_the_collector(new_cluster, tmp_path):
    cluster = new_cluster("--plain")
    cluster.run("collect", "on", "/acme")
    with gridlog.Client(cluster.addresses, timeout=LONG) as files:
        store = BlobStore(files, "/acme", tmp_path / "acme")
        for contents in b"first", b"second":
            store.write("/acme/report", contents)
        files.mkdir("/acme/.uploads/folder")
        files.create("/acme/.uploads/folder/file")
        BlobStore(files, "/acme", tmp_path / "acme", lease_s=-3600).collect(0)
        assert len(list(store.blobs.iterdir())) == 1
