"""namespace.md, Dead files: "Deleting a volume that collects gives `not_empty`. Delete what is in it, collect, and
turn collection off."

The case does that to a volume that keeps a trash, and collects until a whole pass finds nothing. It demands that the
collector was told of every file, or that `collect off` is refused. The control has no trash. With VARIANT=expired the
trash's term is 5 s, and the operator waits until `trash list` is empty before collecting. With VARIANT=emptied the
operator sets the term to 0 before collecting.
"""

import os

from harness.case import CONTROL, main, short, wait_for
from harness.cluster import SMALL, Launched
from harness.languages import gridlog

FILES, VARIANT = 10_000, os.environ.get("VARIANT")


def scenario():
    with Launched(*SMALL, "--lanes", "1") as cluster:
        files, told = gridlog.Client([cluster.gateway()[0]]), set()
        cluster.run("mkdir", "/acme")
        cluster.run("collect", "on", "/acme")
        if not CONTROL:
            cluster.run("trash", "set", "/acme", "--keep", 5 if VARIANT == "expired" else 86400)
        cluster.fill("/acme/photos", FILES)

        cluster.run("rm", "-r", "/acme/photos")
        if VARIANT == "emptied":
            cluster.run("trash", "set", "/acme", "--keep", 0)
        if VARIANT:
            wait_for(20, lambda: not cluster.run("trash", "list", "/acme"), "the trash is not empty")
        before = None
        while len(told) != before:
            before = len(told)
            files.collect("/acme", lambda page: told.update(it.id for it in page), min_age_s=0)
        off = cluster.attempt("collect", "off", "/acme")
        if off.returncode != 0:
            return False, f"`collect off` was refused: {short(off.stderr)}"
        cluster.run("rm", "-r", "--permanent", "/acme")
        return (
            len(told) < FILES,
            f"the collector was told of {len(told)} of {FILES} files; `collect off` said {off.stdout + off.stderr!r}",
        )


main(scenario)
