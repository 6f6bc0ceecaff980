"""A cluster of 0.4.0 is upgraded, backed up and restored. Its clients of 0.4.0 get the new cluster.toml.

They worked before the restore, and need no upgrade until the next release, so they must work after it.

CONTROL: the upgraded cluster is started again in place of the restored one.
"""

from harness.case import CONTROL, main, need
from harness.cluster import ONE_OF_EACH, Launched
from harness.programs import PROGRAM, Programs, site
from harness.releases import LAST


class Old(Launched):
    program = LAST


def scenario() -> tuple[bool, str]:
    old = Programs()
    old.program = LAST
    with Old(*ONE_OF_EACH, name="upgraded") as cluster:
        cluster.down()
        cluster.program = PROGRAM
        cluster.up()
        cluster.run("upgrade", "finish")
        need(old.outcome("mkdir", "/acme", config=cluster.config)[0], "the old client fails before the restore")
        cluster.run("backup", "--to", site.path("backup"))
    site.restore(site.path("backup"), "restored")
    with Launched(name="upgraded" if CONTROL else "restored") as cluster:
        works, said = old.outcome("create", "/acme/file", config=cluster.config)
        return not works, f"the old client said: {said}"


main(scenario)
