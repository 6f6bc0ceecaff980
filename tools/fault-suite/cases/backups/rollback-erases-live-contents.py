"""A tenant overwrites its files with `set_attr`, and the operator gives it yesterday back with `rollback`.

The trash keeps no overwritten `data`, and the volume has already queued that data as dead. The case demands that every
file has yesterday's data again, and that no collector is ever told to erase it, even once the floor is taken away.

CONTROL=1 leaves the files as they were.
"""

from harness.case import CONTROL, main, need
from harness.cluster import SMALL, Launched
from harness.languages import gridlog
from harness.programs import site

FILES = 100


def scenario():
    with Launched(*SMALL, "--lanes", "1") as cluster:
        files = gridlog.Client([cluster.gateway()[0]])
        files.mkdir("/acme")
        files.set_trash("/acme", 86400)
        cluster.run("collect", "on", "/acme", "--overwrites", "--floor", "48h")
        # A store that turns collection on whenever it starts must not take the floor away.
        files.set_collection("/acme", True, overwrites=True)
        yesterday = {f"/acme/{n}": f"blob-{n}".encode() for n in range(FILES)}
        for path, data in yesterday.items():
            files.create(path, data=data)
        cluster.run("backup", "--to", site.path("backups", "monday"))
        for path, data in {} if CONTROL else yesterday.items():
            files.set_attr(path, data=b"bad-" + data)
        need(not list(files.trash("/acme")), "the trash has the former data")
        reported = {it.data for it in files.dead_page("/acme").entries}
        cluster.attempt("rollback", "/acme", "--from", site.path("backups", "monday"))
        cluster.run("collect", "on", "/acme", "--overwrites", "--floor", "0s")
        reported |= {it.data for it in files.dead_page("/acme").entries}
        live = {it.attributes.data for it in files.list("/acme", full=True)}
        back, erased = len(live & set(yesterday.values())), len(live & reported)
        is_wrong = back < FILES or erased > 0 or len(reported) != (0 if CONTROL else FILES)
        return is_wrong, f"{back} of {FILES} files are back; {len(reported)} contents are to be erased, {erased} live"


main(scenario)
