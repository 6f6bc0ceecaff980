"""The recursive list."""

import pytest

from gridlog import errors


def test_a_scan_gives_a_subtree_in_walk_order(files):
    files.mkdir("/acme/s/a/b", parents=True)
    for name in ["a/b/c", "a-1", "b"]:
        files.create(f"/acme/s/{name}", data=b"!")
    assert [it.name for it in files.scan("/acme/s")] == ["a", "a/b", "a/b/c", "a-1", "b"]
    part = files.scan("/acme/s", start="a/b/", prefix="a", limit=1, full=True)
    assert [(it.name, it.attributes.data) for it in part] == [("a/b/c", b"!"), ("a-1", b"!")]
    assert files.scan_page("/acme/s", limit=2).next == "a/b/c"
    pytest.raises(errors.NotADirectory, files.scan_page, "/acme/s/b")
    pytest.raises(errors.Denied, files.scan_page, "/rival")


def test_a_scan_follows_a_volume_over_partitions(cluster, files):
    names = [name for top in "amz" for name in [top, f"{top}/1", f"{top}/2"]]
    for name in names:
        files.mkdir(f"/acme/s/{name}", parents=True)
    cluster.run("split", "/acme/s", "--at", "b")
    cluster.run("split", "/acme/s", "--at", "n")
    cluster.run("split", "/acme/s/m", "--at", "2")
    assert [it.name for it in files.scan("/acme/s")] == names
