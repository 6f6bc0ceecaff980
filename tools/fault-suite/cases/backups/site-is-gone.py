"""The runbook "The site is gone" must bring a cluster back from a bucket, with at most 5 s lost.

A tenant writes to a cluster of two shards with TLS, while an archiver and a pruner run. Then every process is killed,
and every disk is deleted. The runbook's commands are run as they stand, but for each host's name and folder. The
tenant must find its files with its old key.

CONTROL=1 lets the archive catch up before the site goes, and demands that nothing is lost.
"""

import os
import shutil
import time

from harness.archives import PLACE, Bucket, catch_up, follow, runbook, type_in
from harness.case import CONTROL, exceeds, main, now, wait_for
from harness.cluster import SMALL, THREE_HOSTS, Cluster, Launched
from harness.programs import end, site


def write_for(seconds, tenant, written):
    until = now() + seconds
    while now() < until:
        name = f"file-{len(written)}"
        written[name] = (tenant.must("create", path=f"/acme/{name}")["id"], now())
        time.sleep(0.02)


def scenario():
    Bucket()
    new, written = Cluster("new"), {}
    os.makedirs(f"{new.dir}/safe")
    with Launched(*SMALL, "--lanes", 1, "--shards", 2, "--tls") as old:
        old.run("mkdir", "/acme")
        old.run("certs", "client", "shop", "--volume", "acme")
        make_key, archive = runbook("Backups")[0]
        follow(old, make_key, old.dir)
        type_in(old, archive, old.dir)
        for name in "ca.pem", "ca.key", "shop.pem":
            shutil.copy(f"{old.dir}/certs/{name}", f"{new.dir}/safe")
        tenant = old.client("--as", "shop", timeout=30)
        catch_up(old)
        write_for(3, tenant, written)
        site.run("archive", "prune", PLACE, "--keep", "1s")
        write_for(5, tenant, written)
        if CONTROL:
            catch_up(old)
        gone_at = now()
        for process in old.started:
            end(process)
    shutil.rmtree(old.dir)

    with new:
        with open(f"{new.dir}/hosts", "w") as hosts:
            hosts.write("\n".join(THREE_HOSTS))
        once, (restore, start) = runbook("The site is gone")
        for line in once:
            follow(new, line, new.dir)
        for host in THREE_HOSTS:
            here = f"{new.dir}/{host} --host {host}"
            follow(new, restore.replace("/var/lib/gridlog", here), new.dir)
            type_in(new, start.replace("/var/lib/gridlog", here), new.dir)
        shutil.copy(f"{new.dir}/safe/shop.pem", f"{new.dir}/certs")
        wait_for(60, new.is_whole, "the new cluster did not start")
        tenant = new.client("--as", "shop", timeout=30)
        found = {it["name"]: it["id"] for it in tenant.must("list", path="/acme")["entries"]}
        tenant.must("create", path="/acme/later")
    is_prefix = found == {name: id for name, (id, _) in list(written.items())[: len(found)]}
    lost_s = max((gone_at - at for name, (_, at) in written.items() if name not in found), default=0)
    how = "" if is_prefix else ", wrongly"
    said = f"{len(found)} of {len(written)} files came back{how}, and {lost_s:.1f} s were lost"
    return not is_prefix or exceeds(lost_s, 0 if CONTROL else 5), said


main(scenario)
