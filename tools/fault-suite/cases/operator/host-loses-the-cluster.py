"""`gridlog host` must start a node that is added to its machine, also once the first machines have gone.

The first machine is replaced, and `seeds` is edited before it goes, as docs/changing.md says. A batcher is then added
to the new machine, whose `host` has been running all the while.

CONTROL=1 edits `seeds` before the new machine starts.
"""

from harness.case import CONTROL, main, need, short, wait_for
from harness.cluster import Hosts

OLD, NEW = "127.0.1.1", "127.0.1.2"


def scenario():
    with Hosts("--plain", "--grid", "1x1", "--lanes", 1, hosts=[OLD]) as cluster:

        def boot(host, *flags):
            return cluster.spawn("host", "--host", host, "--data", f"{cluster.dir}/{host}", *flags)

        def add_seed():
            text = open(cluster.config).read()
            with open(cluster.config, "w") as file:
                file.write(text.replace("seeds = []", f'seeds = ["{NEW}:7400"]'))

        old = boot(OLD, "--format")
        wait_for(60, cluster.is_whole, "the cluster did not start")
        roles = "batcher,leader,proxy,acceptor,replica,unbatcher"
        cluster.run("member", "add", roles, "--name", "heir", "--address", f"{NEW}:7400", "--no-wait")
        if CONTROL:
            add_seed()
        boot(NEW)
        need(cluster.serve("heir"), "the new machine did not start")
        add_seed()
        cluster.run("member", "replace", "node-0", "--with", "heir", "--force")
        wait_for(30, lambda: old.poll() is not None, "the old machine still runs")
        done = cluster.attempt("member", "add", "batcher", "--address", f"{NEW}:7500", "--timeout", 20)
        return done.returncode != 0, short(done.stderr)


main(scenario)
