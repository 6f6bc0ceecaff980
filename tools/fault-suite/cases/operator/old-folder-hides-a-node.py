"""`gridlog host` must start its machine's nodes after the steps of "New addresses" in docs/changing.md.

A replica is replaced on its own machine, and the old folder stays. Every machine then gets a new address. The entry
in `[addresses]` is taken out once the cluster serves, and the machines are restarted. The new replica must run.

CONTROL=1 deletes the old folder.
"""

import os
import shutil
from pathlib import Path

from harness.case import CONTROL, main, need, short, wait_for, within
from harness.cluster import A_HOST_FOR_EACH_NODE, SMALL
from harness.machines import Machines


def scenario():
    with Machines(*SMALL, hosts=A_HOST_FOR_EACH_NODE[:9], in_memory=True) as cluster:
        cluster.boot_all()
        old = cluster.named("replica")[0]
        host, folder = cluster.host[old], Path(cluster.folders[old])
        cluster.run("member", "replace", old, "--name", "new", "--address", f"{host}:7500")
        wait_for(20, lambda: "stays down" in cluster.said_by(host), "the old replica did not exit")
        cluster.halt(*cluster.services)
        # The file system decides which folder is listed last.
        for moved in (folder, folder.parent / "new"):
            if [it for it in os.listdir(folder.parent) if it in (old, "new")][-1] != old:
                moved.rename(f"{moved}~").rename(moved)
        if CONTROL:
            shutil.rmtree(folder)

        def renamed(text):
            return text.replace("127.0.1.", "127.0.2.")

        def start_with(text):
            Path(cluster.config).write_text(text)
            for it in cluster.first:
                cluster.boot(renamed(it))
            return within(20, cluster.is_well)

        for it in cluster.first:
            os.rename(f"{cluster.dir}/{it}", f"{cluster.dir}/{renamed(it)}")
        edited, host = renamed(Path(cluster.config).read_text()), renamed(host)
        entry = f'\n[addresses]\nnew = {{ address = "{host}:7500", http = "{host}:7501" }}\n'
        need(start_with(edited + entry), "the cluster did not start at its new addresses")
        cluster.run("mkdir", "/v")
        cluster.halt(*cluster.services)
        is_well = start_with(edited)
        said = short(cluster.said_by(host).splitlines()[-1])
        return not is_well, f"the replica is {'up' if cluster.node('new').get('up') else 'down'}; its host said: {said}"


main(scenario)
