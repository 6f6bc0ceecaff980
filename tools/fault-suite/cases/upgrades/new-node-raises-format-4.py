"""A cluster of 0.2.0 serves a client, and each of its machines in turn gets this release, as in a rolling upgrade.

A new leader would raise the format unasked, and the old nodes would exit. So each node must exit with the step that
was missed and leave its folder as it was. An empty folder must fare alike. The log must stay in its format, and no
request may fail.

LAST=1 first gives the cluster the release after its own, without `upgrade finish`. FORMAT=5 begins with 0.3.0.
CONTROL=1 finishes the upgrade to 0.4.0, so the new nodes must join.
"""

import os

from harness.case import CONTROL, main, need, within
from harness.programs import site
from harness.releases import FORMAT_4, FORMAT_5, LAST, NEW, Steady, Stopped

STEP = "Go through each release up to 0.4.0 first"
FORMAT = 5 if CONTROL else int(os.environ.get("FORMAT", "4"))
FIRST, SECOND = {4: (FORMAT_4, FORMAT_5), 5: (FORMAT_5, LAST)}[FORMAT]


class Site(Stopped):
    program = FIRST


def is_refused(cluster, name):
    return within(30, lambda: not cluster.is_running(name)) and STEP in cluster.last_words(name)


def try_new_release(cluster, names):
    """Says what went wrong."""
    cluster.stop(*names)
    before = [cluster.files(name) for name in names]
    cluster.install(NEW, *names)
    for name, files in zip(names, before):
        if not is_refused(cluster, name):
            return f"{name} said: {cluster.last_words(name)}"
        if cluster.files(name) != files:
            return f"the folder of {name} has changed"
    cluster.start(names[0], folder=site.path(f"empty-{names[0]}"), after_reboot=False)
    return None if is_refused(cluster, names[0]) else f"with an empty folder, {cluster.last_words(names[0])}"


def scenario():
    with Site() as cluster:
        cluster.start_all()
        old = SECOND if CONTROL or os.environ.get("LAST") == "1" else cluster.program
        cluster.roll(old)
        client = Steady(cluster.client(timeout=60, program=old), "steady")
        if CONTROL:
            need(cluster.give(LAST, "upgrade", "finish")[0], "the upgrade was refused")
            cluster.program = LAST
            cluster.roll(NEW)
        for host in [] if CONTROL else sorted(set(cluster.host.values())):
            names = [name for name in cluster.members if cluster.host[name] == host]
            if wrong := try_new_release(cluster, names):
                return True, wrong
            cluster.install(old, *names)
            cluster.wait_until_well()
        client.go_on()
        failure, found = client.finish(), cluster.status()["format"]
        return bool(failure) or found != FORMAT + CONTROL, failure or f"the log is in format {found}"


main(scenario)
