"""Under a nearly full quota, a rollback's writes grow with the square of the directories that were made again.

Each of DIRECTORIES directories, with one file, has been deleted and made again. The volume has room for ten more names.
The rollback's writes must grow in proportion to the entries. They are counted by the log positions that it uses.

CONTROL=1 sets no quota.
"""

from harness.case import CONTROL, main, now
from harness.cluster import ONE_OF_EACH, Launched
from harness.programs import site

DIRECTORIES = 500
MOST_WRITES_EACH = 30


def scenario():
    with Launched(*ONE_OF_EACH, in_memory=True) as cluster:
        cluster.run("mkdir", "/acme")
        cluster.run("trash", "set", "/acme", "--keep", 172800)

        def for_each(*lines):
            text = "".join(line % n + "\n" for n in range(DIRECTORIES) for line in lines)
            cluster.run("pipe", "--in-flight", 512, input=text)

        making = '{"op":"mkdir","path":"/acme/%d"}', '{"op":"create","path":"/acme/%d/file"}'
        for_each(*making)
        cluster.run("backup", "--to", yesterday := site.path("yesterday"))
        for_each('{"op":"delete","path":"/acme/%d","recursive":true}', *making)
        if not CONTROL:
            cluster.run("quota", "set", "/acme", "--names", 2 * DIRECTORIES + 10)
        first, began = cluster.ask("mkdir", path="/before")["id"], now()
        done = cluster.attempt("rollback", "/acme", "--from", yesterday, seconds=60)
        writes = cluster.ask("mkdir", path="/after")["id"] - first
        line = f"{writes} writes for {DIRECTORIES} directories in {now() - began:.0f} s, status {done.returncode}"
        return writes > MOST_WRITES_EACH * DIRECTORIES, f"{line}: {done.stderr[-150:]}"


main(scenario)
