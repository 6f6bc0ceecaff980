"""A client holds 600 leases, whose directory another client renames.

It must still be able to delete 64 empty directories of another volume, recursively, in one transaction.

CONTROL: the directory is not renamed.
"""

import time

from harness.case import CONTROL, main, need
from harness.cluster import ONE_OF_EACH, Launched
from harness.languages import gridlog


def scenario():
    with Launched(*ONE_OF_EACH) as cluster:
        files, txn, leases = gridlog.Client([cluster.gateway()[0]]), gridlog.Txn(), []
        for number in range(64):
            files.mkdir(f"/scratch/{number}", parents=True)
            txn.delete(f"/scratch/{number}", recursive=True)
        files.mkdir("/jobs/queued", parents=True)
        for number in range(600):
            files.create(f"/jobs/queued/{number}")
            leases.append(files.lease(f"/jobs/queued/{number}", 12))
        if not CONTROL:
            cluster.run("mv", "/jobs/queued", "/jobs/running")
        time.sleep(6)
        need(all(it.held for it in leases), "a lease was lost")
        try:
            files.commit(txn)
        except gridlog.errors.Invalid as error:
            return True, f"the transaction gave {error!r}"
        return False, "the transaction committed"


main(scenario)
