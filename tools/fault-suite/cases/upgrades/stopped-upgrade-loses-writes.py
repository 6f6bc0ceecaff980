"""A cluster of 0.2.0 runs the requests whose effect has changed since, and is killed under load. This release starts
on its folders, and one replica has lost its own.

The old journals must replay by the old rules, to the same tree and the same state on every replica, and every
acknowledged write must be there. That must still hold after `upgrade finish` and another restart.

FORMAT=3 begins with the development build, which lacks those requests, and FORMAT=5 with 0.3.0.
CONTROL=1 starts the old program again.
"""

import os

from harness.case import CONTROL, main, need, within
from harness.changed_rules import outcomes
from harness.releases import FORMAT_3, FORMAT_4, FORMAT_5, NEW, NEW_FORMAT, Steady, Stopped

OLD = {"3": FORMAT_3, "4": FORMAT_4, "5": FORMAT_5}[os.environ.get("FORMAT", "4")]


class Site(Stopped):
    program = OLD


def unguarded(ask):
    """Format 3 counts versions in another way than a steady client expects."""
    return lambda op, if_version=None, **fields: ask(op, **fields)


def tree(ask, directory="/"):
    """Each entry below the volumes that no client is writing to, with its ID and size."""
    found = {}
    for entry in ask.must("list", path=directory)["entries"]:
        path = f"{directory.rstrip('/')}/{entry['name']}"
        if not path.startswith("/steady"):
            found[path] = entry["id"], entry["size"]
            found |= tree(ask, path) if entry["kind"] != "file" else {}
    return found


def trouble(cluster, clients, expected):
    if not within(90, cluster.is_well):
        return f"`health` gives {cluster.health()}"
    ask = cluster.client(timeout=60)
    if (found := tree(ask)) != expected:
        return f"these entries differ: {sorted(found.items() ^ expected.items())[:4]}"
    for client in clients:
        for number, made in enumerate(client.ids):
            answer = ask("stat", path=f"{client.volumes[1]}/{number}")
            if (answer.get("id"), answer.get("size")) != (made, number):
                return f"an acknowledged file is {answer}"
    agree, said = cluster.give(cluster.program, "verify")
    return None if agree else f"`verify` said: {said}"


def scenario():
    with Site("--shards 2 --replicas 3") as cluster:
        cluster.tune(journal_floor_kib=None)
        cluster.start_all()
        cluster.client().mkdirs("/kept/below")
        if OLD != FORMAT_3:
            outcomes(cluster, "old")
        expected = tree(cluster.client())
        clients = [Steady(unguarded(cluster.client(timeout=2)), f"steady{number}") for number in range(4)]
        for client in clients:
            client.go_on()
            need(not client.failure, f"the old release failed: {client.failure}")
        cluster.kill(*cluster.members)
        for client in clients:
            client.join()

        cluster.empty(cluster.named("replica")[0])
        cluster.program = OLD if CONTROL else NEW
        cluster.install(cluster.program, *cluster.members)
        if wrong := trouble(cluster, clients, expected):
            return True, wrong
        if not CONTROL:
            formats = [cluster.status()["format"]]
            need(cluster.give(NEW, "upgrade", "finish")[0], "the upgrade was refused")
            cluster.kill(*cluster.members)
            cluster.start(*cluster.members)
            if wrong := trouble(cluster, clients, expected):
                return True, f"after `upgrade finish`, {wrong}"
            if (formats := [*formats, cluster.status()["format"]]) != [6, NEW_FORMAT]:
                return True, f"the log went through the formats {formats}"
        return False, f"{len(expected)} entries and {sum(len(it.ids) for it in clients)} acknowledged files are there"


main(scenario)
