"""An upgrade is cut short at a STEP, and nodes and commands of the wrong release are tried. Each must be
refused with its cause, and every acknowledged write must be there once all nodes run the new release.

A node dies just before it stores its first byte of the new format if it cannot mark its folder. So the
steps are placed by a directory that stands where the mark's draft would be written.

  (none)   Before the order: some nodes are old or down, or the command is old.
  vote     One acceptor of three has voted for the new format.
  lead     The same, and then a leader goes back. It must serve, or give way to its standby.
  apply    The new format is chosen, and no replica has stored it.
  done     All but one node of each role have followed, and a crash has left folders half marked.
"""

import os
import shutil
from pathlib import Path

from harness.case import main, need, wait_for, within
from harness.programs import site
from harness.releases import NEW, NEW_FORMAT, OLD, Releases, Steady

UPGRADED, LATER_FOLDER = f"has been upgraded to log format {NEW_FORMAT}", "a later release of gridlog wrote it"


class Breach(Exception):
    pass


def expect(cluster, program, line, complaint=None):
    has_succeeded, said = cluster.give(program, *line.split())
    if has_succeeded != (complaint is None) or (complaint or "") not in said:
        raise Breach(f"`{line}` should {f'fail with {complaint!r}' if complaint else 'succeed'}, and said: {said}")


def expect_exit(cluster, name, complaint):
    if not within(60, lambda: not cluster.is_running(name)) or complaint not in cluster.last_words(name):
        raise Breach(f"{name} should exit with {complaint!r}, and said: {cluster.last_words(name)}")


def expect_old_release_refused(cluster, name):
    cluster.stop(name)
    before = cluster.files(name)
    cluster.install(OLD, name)
    expect_exit(cluster, name, LATER_FOLDER)
    if cluster.files(name) != before:
        raise Breach(f"the old release changed the folder of {name}")


def finish_until_these_die(cluster, names):
    drafts = [Path(cluster.folders[name], "identity.draft") for name in names]
    for draft in drafts:
        draft.mkdir()
    command = cluster.begin(NEW, "upgrade", "finish")
    for name in names:
        expect_exit(cluster, name, "cannot mark the data folder")
    command.kill()
    for draft in drafts:
        draft.rmdir()


def before_the_order(cluster):
    replica = cluster.named("replica")[0]
    cluster.install(OLD, replica)
    cluster.wait_until_well()
    expect(cluster, NEW, "upgrade finish", f"{replica} cannot serve format {NEW_FORMAT}")
    cluster.stop(replica)
    expect(cluster, NEW, "upgrade finish", f"{replica} did not say")
    cluster.install(NEW, replica)
    cluster.wait_until_well()
    expect(cluster, OLD, "upgrade finish", "with the newer release")
    expect(cluster, NEW, f"backup --to {site.path('before')}")
    expect(cluster, OLD, f"restore --check --from {site.path('before')}")
    need(cluster.status()["format"] == NEW_FORMAT - 1, "a refused order has raised the format")


def stop_after_one_vote(cluster):
    voter, *others = cluster.named("acceptor")
    identity = Path(cluster.folders[voter], "identity")
    unmarked = identity.read_bytes()
    finish_until_these_die(cluster, others)
    wait_for(60, lambda: identity.read_bytes() != unmarked, "the third acceptor got no proposal")
    return voter, others


def leader_goes_back(cluster):
    _, others = stop_after_one_vote(cluster)
    old, *standbys = cluster.named("leader")
    cluster.kill(old, *standbys, *cluster.named("proxy"))
    cluster.install(NEW, *others, *cluster.named("proxy"))
    cluster.install(OLD, old)
    # An election may do without the vote, and the old format then goes on.
    within(60, lambda: not cluster.is_running(old) or cluster.makes("mkdir", "/served"))
    if not cluster.once("stat", path="/served")["ok"]:
        expect_exit(cluster, old, UPGRADED)
    cluster.start(*standbys)
    if not within(60, lambda: cluster.makes("mkdir", "/beside")):
        raise Breach("a leader of the old release holds up the cluster")


def after_one_vote(cluster):
    voter, others = stop_after_one_vote(cluster)
    cluster.kill(*cluster.members)
    expect_old_release_refused(cluster, voter)
    cluster.install(OLD, *(name for name in cluster.members if name != voter))
    wait_for(60, lambda: all(cluster.node(name).get("up") for name in others), "the others did not go back")


def before_any_replica_applies(cluster):
    finish_until_these_die(cluster, cluster.named("replica"))
    cluster.install(OLD, *cluster.named("replica"))
    for name in cluster.named("replica"):
        expect_exit(cluster, name, UPGRADED)


def after_the_others_are_done(cluster):
    stragglers = [cluster.named(role)[0] for role in ("acceptor", "replica", "leader", "proxy", "batcher")]
    cluster.stop(*stragglers)
    for name in stragglers:
        shutil.copytree(cluster.folders[name], site.path(name))
    cluster.start(*stragglers)
    cluster.wait_until_well()
    for _ in range(2):
        expect(cluster, NEW, "upgrade finish")
    have_followed = lambda: all(it.get("format") == NEW_FORMAT for it in cluster.nodes().values())
    wait_for(60, have_followed, "some node did not follow")
    cluster.wait_until_well()
    expect(cluster, OLD, "settings set session-ttl 77s", UPGRADED)
    expect(cluster, OLD, f"backup --to {site.path('after')}", UPGRADED)
    expect(cluster, NEW, f"backup --to {site.path('after')}")
    expect(cluster, OLD, f"restore --check --from {site.path('after')}", f"version {NEW_FORMAT}")
    expect(cluster, NEW, f"restore --check --from {site.path('after')}")

    for name, file in zip(stragglers, ["identity", "copy-of-identity"]):
        cluster.stop(name)
        shutil.copy(site.path(name, file), cluster.folders[name])
        cluster.start(name)
    cluster.wait_until_well()
    for name in stragglers:
        expect_old_release_refused(cluster, name)
        shutil.rmtree(cluster.folders[name])
        cluster.start(name)
        expect_exit(cluster, name, UPGRADED)
        # With its folder from before, it is a node that went back just as the order was given.
        shutil.rmtree(cluster.folders[name])
        shutil.copytree(site.path(name), cluster.folders[name])
        cluster.start(name)
        expect_exit(cluster, name, UPGRADED)


STEPS = {
    "": before_the_order,
    "vote": after_one_vote,
    "lead": leader_goes_back,
    "apply": before_any_replica_applies,
    "done": after_the_others_are_done,
}


def scenario():
    with Releases() as cluster:
        cluster.start_all()
        client = Steady(cluster.client(timeout=150), "steady")
        cluster.roll(NEW)
        try:
            STEPS[os.environ.get("STEP", "")](cluster)
            cluster.install(NEW, *cluster.members)
            cluster.wait_until_well()
            expect(cluster, NEW, "upgrade finish")
            client.go_on()
            expect(cluster, NEW, "verify")
        except Breach as breach:
            return True, str(breach)
        failure = client.finish()
        need(failure or cluster.is_upgraded(client), "the new format is not in force")
        return bool(failure), failure or f"every refusal named its cause, and all {len(client.ids)} files are there"


main(scenario)
