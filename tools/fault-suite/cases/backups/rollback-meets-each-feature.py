"""A rollback meets one feature after another, while the example store's writers and collectors run.

Each feature has a volume. After a backup, each file in `photos/kept` is harmed in another way, and two writers change
`photos/busy` at random throughout. A rollback of `photos` is held once it has read everything, just before its first
write in `kept`. The feature acts there, and is undone when that rollback has ended.

The rollback must name each old file that it leaves wrong, and running it again must bring back all that the feature has
not put out of reach. Every live file must have its contents, no ID may appear twice, and no blob may be left over.

CONTROL=1 has no feature act.
"""

import collections
import itertools
import json
import os
import signal
import subprocess
import sys
import threading

from harness.blob_stores import CONTENTS, BlobStore, abuse, keep
from harness.case import CONTROL, main, need, say, wait_for, within
from harness.cluster import SMALL, Launched
from harness.holds import start_held
from harness.languages import gridlog
from harness.programs import site

sys.path.insert(0, "examples/tree-copy")
from tree_copy import TreeCopy  # noqa: E402

OLD = ["erased", "purged", "trashed", "replaced", "renamed", "overwritten"]


class Broken(Exception):
    """A promise was not kept."""


def demand(holds, otherwise):
    if not holds:
        raise Broken(otherwise)


class Tenant:
    """A volume of the example store, with the files that a rollback is to bring back."""

    def __init__(self, cluster, name):
        self.name, self.volume = name, f"/{name}"
        self.top, self.kept = f"/{name}/photos", f"/{name}/photos/kept"
        self.busy = [f"{self.top}/busy/{folder}/{number}" for folder in "ax" for number in range(4)]
        self.connect(cluster)
        self.files.set_trash(self.volume, 3600)
        self.set_floor("0s")
        for path in [f"{self.kept}/{name}" for name in OLD] + self.busy:
            self.files.mkdir(path.rpartition("/")[0], parents=True)
            self.store.write(path, path.encode())
        self.files.set_attr(f"{self.kept}/overwritten", data=b"yesterday")
        self.yesterday = self.kept_files()
        # Volumes that have some of its files, and blobs that no collector will hear of.
        self.volumes, self.forgotten = [self.volume], set()

    def connect(self, cluster):
        self.cluster, self.files = cluster, cluster.files
        self.store = BlobStore(self.files, self.volume, CONTENTS / self.name)

    def set_floor(self, floor):
        self.cluster.run("collect", "on", self.volume, "--overwrites", "--floor", floor)

    def kept_files(self):
        try:
            return {it.name: (it.attributes.id, it.attributes.data) for it in self.files.list(self.kept, full=True)}
        except gridlog.errors.NotFound:
            return {}

    def not_back(self):
        today = self.kept_files()
        return {name for name in OLD if today.get(name) != self.yesterday[name]}

    def blobs(self):
        return {int(it) for it in os.listdir(self.store.blobs)}

    def wait_until_erased(self, name):
        wait_for(60, lambda: self.yesterday[name][0] not in self.blobs(), f"{name} was not collected", 0.02)

    def start_work(self):
        hasty = BlobStore(self.files, self.volume, CONTENTS / self.name, lease_s=2)
        self.turns, self.stop_writing, self.stop_collecting = [0] * 4, threading.Event(), threading.Event()

        def counted(index, work):
            self.turns[index] += 1
            work()

        write, collect = lambda: abuse(hasty, self.busy), lambda: self.store.collect(0)
        self.writers = [keep(lambda it=it: counted(it, write), self.stop_writing) for it in (0, 1)]
        self.collectors = [keep(lambda it=it: counted(it, collect), self.stop_collecting) for it in (2, 3)]

    def wait_for_work(self):
        """Until each writer and each collector has had a whole turn."""
        goals = [turns + 2 for turns in self.turns]
        wait_for(60, lambda: all(a >= b for a, b in zip(self.turns, goals)), "the store is stuck", 0.02)

    def harm(self):
        """The collectors erase one file before there is a floor, so that one must never return."""
        self.cluster.run("backup", "--to", site.path("backups", self.name))
        self.files.delete(f"{self.kept}/erased", recursive=True, permanent=True)
        self.wait_until_erased("erased")
        self.set_floor("1h")
        self.files.delete(f"{self.kept}/purged", recursive=True, permanent=True)
        self.files.delete(f"{self.kept}/trashed")
        self.files.rename(f"{self.kept}/renamed", f"{self.kept}/elsewhere")
        self.files.set_attr(f"{self.kept}/overwritten", data=b"today")
        for name in "replaced", "newer":
            self.store.write(f"{self.kept}/{name}", b"today")

    def rollback(self):
        return ["rollback", self.top, "--from", site.path("backups", self.name), "--timeout", 120]

    def check_contents(self):
        """Ends the writers, and lets the collectors have all that is dead."""
        self.stop_writing.set()
        for thread in self.writers:
            thread.join()
        self.store.lease_s = 0
        wait_for(60, lambda: not list(self.files.list(self.store.uploads)), "the uploads were not dropped", 0.02)
        self.files.set_trash(self.volume, 0)
        self.set_floor("0s")
        listings = "".join(self.cluster.run("export", it, "--ids") for it in self.volumes)
        entries = [json.loads(it) for it in listings.split("\0")[:-1]]
        live = {it["id"] for it in entries if it["kind"] == "file"}
        is_swept = within(60, lambda: self.blobs() <= live | self.forgotten, 0.02)
        self.stop_collecting.set()
        for thread in self.collectors:
            thread.join()
        self.store.collect(0)
        demand(is_swept, f"the blobs {self.blobs() - live - self.forgotten} are left over")
        demand(live <= self.blobs(), f"the files {live - self.blobs()} lack their contents")
        twice = [id for id, count in collections.Counter(it["id"] for it in entries).items() if count > 1]
        demand(not twice, f"the IDs {twice} are there twice")


def feature(*lost, saying=""):
    """Up to its `yield`, a feature acts on the held rollback, which must then say `saying`. The rest undoes it."""

    def declare(act):
        act.lost, act.saying = {"erased", *lost}, saying
        return act

    return declare


@feature()
def nothing(_):
    yield


@feature()
def watcher(tenant):
    def flatten(node):
        return node.attributes.id, node.attributes.version, {name: flatten(it) for name, it in node.children.items()}

    copy = TreeCopy(tenant.files, tenant.kept)
    yield
    tenant.files.mkdir(f"{tenant.kept}/end")
    for change in itertools.takewhile(lambda it: it.path != f"{tenant.kept}/end", copy.watch):
        copy.apply(change)
    tenant.files.delete(f"{tenant.kept}/end")
    watched, listed = flatten(copy.root)[2], flatten(TreeCopy(tenant.files, tenant.kept).root)[2]
    demand(watched == listed, f"a watcher has {watched} of {listed}")


@feature(saying="a quota would be exceeded")
def full_quota(tenant):
    tenant.files.set_quota(tenant.kept, names=len(tenant.kept_files()))
    yield
    tenant.files.set_quota(tenant.kept)


@feature(saying="is leased")
def leases(tenant):
    with tenant.files.lease(f"{tenant.kept}/overwritten", 120), tenant.files.lease(f"{tenant.kept}/newer", 120):
        yield


@feature(saying="cannot bring back")
def tenants_writes(tenant):
    tenant.files.set_attr(f"{tenant.kept}/overwritten", data=b"tomorrow")
    tenant.store.write(f"{tenant.kept}/newer", b"tomorrow")
    yield
    today = tenant.kept_files()
    demand("newer" in today and today["overwritten"][1] == b"tomorrow", f"a tenant's write was undone: {today}")


@feature()
def recursive_delete(tenant):
    tenant.files.delete(tenant.kept, recursive=True)
    yield


@feature()
def trash_expiry(tenant):
    for keep_s in 0, 3600:
        tenant.files.set_trash(tenant.volume, keep_s)
    yield


@feature("purged", "overwritten")
def lower_floor(tenant):
    tenant.set_floor("0s")
    tenant.wait_until_erased("purged")
    tenant.set_floor("1h")
    yield


@feature("purged", "overwritten")
def collection_off(tenant):
    kept_ids = {id for id, _ in [*tenant.yesterday.values(), *tenant.kept_files().values()]}
    tenant.cluster.run("collect", "off", tenant.volume, "--force")
    yield
    tenant.set_floor("1h")
    # What died until now is not reported, as documented. Only the writers' files and one old file can be among that.
    mark = tenant.files.mkdir(f"{tenant.volume}/mark")
    tenant.forgotten = set(range(mark)) - kept_ids | {tenant.yesterday["purged"][0]}


@feature("trashed", "renamed")
def other_volume(tenant):
    tenant.volumes.append("/other")
    tenant.files.mkdir("/other")
    tenant.files.undelete(tenant.yesterday["trashed"][0], f"{tenant.kept}/trashed")
    for name in "trashed", "elsewhere":
        tenant.files.rename(f"{tenant.kept}/{name}", f"/other/{name}")
    yield


@feature()
def move_and_split(tenant):
    tenant.cluster.run("volume", "move", tenant.volume, 1 - tenant.cluster.shard_of(tenant.volume))
    tenant.cluster.run("split", tenant.kept, "--at", "q")
    yield


@feature()
def second_rollback(tenant):
    tenant.cluster.attempt(*tenant.rollback())
    demand(tenant.not_back() == {"erased"}, f"a second rollback left {tenant.not_back()}")
    yield


@feature(saying="short of memory")
def full_memory(tenant):
    filler = f"{tenant.volume}/filler"

    def is_full():
        tenant.cluster.load([f"{filler}/{os.urandom(120).hex()}/" for _ in range(20_000)], must=False)
        return tenant.cluster.ask("mkdir", path=f"{filler}/{os.urandom(120).hex()}").get("error") == "no_space"

    wait_for(120, is_full, "the volume did not fill", 0)
    yield
    tenant.files.delete(filler, recursive=True, permanent=True)


def meet(tenant, act):
    act = nothing if CONTROL else act
    tenant.start_work()
    tenant.harm()
    held = start_held(tenant.cluster, f"{tenant.kept}/", *tenant.rollback(), stderr=subprocess.PIPE)
    need(tenant.not_back() == set(OLD), "the rollback was held too late")
    acting = act(tenant)
    next(acting)
    tenant.wait_for_work()
    held.send_signal(signal.SIGCONT)
    said = held.communicate()[1]
    say(tenant.name, said)
    demand("Done" in said and act.saying in said, f"the rollback said {said}")
    unnamed = [name for name in tenant.not_back() if f"cannot bring back {tenant.kept}/{name}:" not in said]
    demand(not unnamed, f"the rollback did not name {unnamed}")
    next(acting, None)

    # An emptied trash, or a deleted filler, is freed in the background.
    def is_back():
        tenant.cluster.attempt(*tenant.rollback())
        return tenant.not_back() <= act.lost and tenant.kept_files().keys() <= set(OLD)

    is_right = within(60, is_back) and tenant.not_back() == act.lost
    demand(is_right, f"it left {tenant.not_back()} wrong in {tenant.kept_files()}")
    tenant.check_contents()


def launch(*layout, **more):
    cluster = Launched(*layout, **more)
    cluster.run("split", "--pause")
    cluster.files = gridlog.Client([cluster.gateway()[0]], timeout=60)
    return cluster


def scenario():
    try:
        with launch(*SMALL, "--lanes", 1, "--shards", 2) as cluster:
            acts = [watcher, full_quota, leases, tenants_writes, recursive_delete, trash_expiry, lower_floor]
            for act in [*acts, collection_off, other_volume, move_and_split, second_rollback]:
                meet(tenant := Tenant(cluster, act.__name__), act)
            # The backup has a file in the trash, and a dead one that is younger than the floor.
            tenant = Tenant(cluster, "restore")
            tenant.set_floor("1h")
            tenant.files.delete(tenant.busy[0])
            tenant.files.delete(tenant.busy[1], recursive=True, permanent=True)
            cluster.run("backup", "--to", before := site.path("backups", "before"))
        site.restore(before, "restored", "--lanes", 1, "--assume-contents")
        with launch(name="restored", settings=dict(memory_limit_mib=16)) as cluster:
            tenant.connect(cluster)
            said = cluster.outcome("rollback", tenant.top, "--from", before)[1]
            demand("another cluster" in said, f"the old cluster's backup was not refused: {said}")
            tenant.set_floor("0s")
            meet(tenant, nothing)
            meet(tenant := Tenant(cluster, "full_memory"), full_memory)
    except Broken as why:
        return True, f"{tenant.name}: {why}"
    return False, "every rollback kept its promises"


main(scenario)
