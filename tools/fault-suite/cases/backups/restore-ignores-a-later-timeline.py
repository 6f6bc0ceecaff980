"""A site dies and is restored. The new cluster archives to the same place, and its collector erases a file.

Then the operator goes back to a moment of the first timeline, which is older than the floor by now. The archive has all
that came after it, so the restore must be refused. CONTROL=1 goes back to a moment of the second timeline.
With BEGUN=1 only the new cluster collects, so that nothing but its own timeline shows it.
"""

import glob
import os
import time
from datetime import UTC, datetime

from harness.archives import catch_up
from harness.case import CONTROL, main, need, short, wait_for
from harness.cluster import ONE_OF_EACH, Launched
from harness.programs import end, site

VAULT = site.path("vault")
BEGUN = os.environ.get("BEGUN")


def timelines():
    return {os.path.basename(os.path.dirname(it)) for it in glob.glob(f"{VAULT}/*/journal")}


def delete_and_collect(cluster, wait_s):
    """Deletes the file, and does as a collector does. Returns the ID whose contents it has erased."""
    cluster.run("rm", "/v/file")
    time.sleep(wait_s)
    page = cluster.ask("collect_list", path="/v")
    need(page.get("entries"), f"no file is reported dead: {page}")
    need(cluster.ask("collect_forget", path="/v", receipt=page["receipt"])["ok"], "the page was not forgotten")
    return page["entries"][0]["id"]


def judge(erased, *moment):
    into = ["--dir", site.path("last"), "--base-port", site.ports(), "--generation", 5]
    done = site.attempt("restore", "--from", VAULT, *moment, *into)
    if done.returncode != 0:
        need("--assume-contents" in done.stderr, short(done.stderr))
        return False, "the restore was refused"
    with Launched(name="last") as cluster:
        is_back = cluster.ask("stat", path="/v/file").get("id") == erased
    return is_back, f"the restore exited 0; the erased file is back: {is_back}"


def scenario():
    site.env["XDG_STATE_HOME"] = site.path("state")
    with Launched(*ONE_OF_EACH) as cluster:
        cluster.run("mkdir", "/v")
        if not BEGUN:
            cluster.run("collect", "on", "/v", "--floor", "10s")
        cluster.run("create", "/v/file")
        archiver = cluster.spawn("archive", "run", "--to", VAULT)
        moment = catch_up(cluster, VAULT)
        cluster.run("create", "/v/later")
        catch_up(cluster, VAULT)
        end(archiver)
    (first,) = timelines()
    site.restore(VAULT, "second", "--at", "latest")
    with Launched(name="second") as cluster:
        archiver = cluster.spawn("archive", "run", "--to", VAULT)
        (second,) = wait_for(60, lambda: timelines() - {first}, "the new cluster was not archived")
        catch_up(cluster, VAULT, 60, "--timeline", second)
        if BEGUN:
            cluster.run("collect", "on", "/v", "--floor", "10s")
        time.sleep(2)
        early = datetime.now(UTC).isoformat()
        erased = delete_and_collect(cluster, 12)
        catch_up(cluster, VAULT, 60, "--timeline", second)
        end(archiver)
    chosen = (early, second) if CONTROL else (f"slot:{moment}", first)
    return judge(erased, "--at", chosen[0], "--timeline", chosen[1])


main(scenario)
