"""A drain that is cut short must leave no dead twin without its original, and a repeat must finish the work.

`member replace --host` is given a machine that never starts. The drain that follows is interrupted during the copy of
the shard, and is run again later. CONTROL=1 turns healing off.
"""

import subprocess

from harness.case import CONTROL, main, need, need_luck, within
from harness.layouts import troubles, zoned
from harness.machines import Machines
from harness.programs import end

OLD, BROKEN = "127.0.3.1", "127.0.3.8"


def scenario():
    with Machines("--spares", 1, "--leaders", 3, "--proxies", 3, "--unbatchers", 0, hosts=zoned(2, 2, 2)) as cluster:
        cluster.boot_all()
        if CONTROL:
            cluster.run("healing", "off")
        cluster.attempt("member", "replace", "--host", OLD, "--with", BROKEN, "--timeout", 3)
        drain = cluster.spawn("member", "drain", "--host", OLD, stderr=subprocess.PIPE)
        has_waited = any(line.startswith("waiting for spare") for line in drain.stderr)
        need(has_waited or drain.wait() == 0, "the drain failed")
        need_luck(has_waited, "the spare had saved the shard before the drain first asked")
        end(drain)
        within(15, lambda: not cluster.nodes_on(OLD), pause=0.5)
        _, said = cluster.outcome("member", "drain", "--host", OLD, "--timeout", 20)
        left = list(cluster.nodes_on(BROKEN))
        return bool(left), f"left on {BROKEN}: {left}; the second drain said: {said}; {troubles(cluster)[:300]}"


main(scenario)
