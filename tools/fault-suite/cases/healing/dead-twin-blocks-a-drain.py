"""`member replace --host` is given a machine that never starts. The operator drains the old machine instead.

Its zone has running spares, so the drain must succeed. CONTROL=1 leaves out the first attempt.
"""

from harness.case import CONTROL, main
from harness.layouts import zoned
from harness.machines import Machines

OLD, BROKEN = "127.0.3.1", "127.0.3.8"


def scenario():
    with Machines("--spares", 1, "--leaders", 3, "--proxies", 3, "--unbatchers", 0, hosts=zoned(2, 2, 2)) as cluster:
        cluster.boot_all()
        if not CONTROL:
            cluster.attempt("member", "replace", "--host", OLD, "--with", BROKEN, "--timeout", 3)
        is_drained, said = cluster.outcome("member", "drain", "--host", OLD, "--timeout", 20)
        return not is_drained, said


main(scenario)
