"""The operator's delays must outlast `healing off` and `healing on`, which the manual advises around planned work.

With CONTROL=1 healing is not turned off in between.
"""

from harness.case import CONTROL, main, short
from harness.cluster import SMALL, Launched


def scenario():
    with Launched(*SMALL, "--lanes", 1) as cluster:
        cluster.run("healing", "on", "--absence", 60, "--rebuild-after", 3600)
        if not CONTROL:
            cluster.run("healing", "off")
        said = cluster.run("healing", "on")
        return "60 s for an acceptor and 3600 s" not in said, short(said)


main(scenario)
