"""`export` of a file whose name has a newline and then what looks like a record exits 0. `import` must take it.

CONTROL=1 exports the file's directory.
"""

from harness.case import CONTROL, main, short
from harness.cluster import ONE_OF_EACH, Launched

PATH = "/v/a\nf 1 644 0 0 x"


def scenario():
    with Launched(*ONE_OF_EACH) as cluster:
        cluster.run("mkdir", "/v")
        cluster.run("create", PATH)
        done = cluster.attempt("import", "-", "--into", "/copy", input=cluster.run("export", "/v" if CONTROL else PATH))
        return done.returncode != 0, short(done.stderr)


main(scenario)
