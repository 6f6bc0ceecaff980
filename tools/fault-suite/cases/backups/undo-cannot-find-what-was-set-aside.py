"""A rollback that has been killed must be undone by one to the moment before it, or finished by running it again.

A tenant deletes `photos`, makes it again and writes three files. A rollback to before the delete is killed just before
it first writes to one of those, when the old directory is out of the trash. Either way, the whole volume must then be
as it was at the chosen moment, with every ID.

CONTROL=1 lets the first rollback end.
"""

from harness.case import CONTROL, main, need
from harness.cluster import ONE_OF_EACH, Launched
from harness.holds import start_held
from harness.programs import end, site


def scenario():
    with Launched(*ONE_OF_EACH, in_memory=True) as cluster:
        tenant, listings = cluster.client(), {}
        tenant.mkdirs("/acme")
        tenant.must("trash_set", path="/acme", keep_s=172800)
        for day in "yesterday", "today":
            tenant("delete", path="/acme/photos", recursive=True)
            tenant.must("mkdir", path="/acme/photos")
            for name in f"{day}-1", f"{day}-2", "index":
                tenant.must("create", path=f"/acme/photos/{name}")
            listings[day] = cluster.run("export", "/acme", "--ids")
            cluster.run("backup", "--to", site.path(day))
        command = ["rollback", "/acme/photos", "--from"]
        for day in "today", "yesterday":
            if CONTROL:
                cluster.run(*command, site.path("yesterday"))
            else:
                end(start_held(cluster, "/today-", *command, site.path("yesterday")))
                need(".rollback-" in cluster.run("ls", "/acme"), "the rollback had nothing on its way")
            done = cluster.attempt(*command, site.path(day))
            if done.returncode != 0 or cluster.run("export", "/acme", "--ids") != listings[day]:
                return True, f"{day} is not back: {cluster.run('find', '/acme').split()}; it said {done.stderr}"
        return False, "the rollback was undone, and finished"


main(scenario)
