"""A Python process forks inside a lease's `with` block. The parent releases the lease, and the child works on.

The lease has ended before the child's block, so leaving that must raise `LeaseLapsed` (clients/python/README.md).
The control ends the lease from another client, with no fork.
"""

import os
import time

from harness.case import CONTROL, main
from harness.cluster import ONE_OF_EACH, Launched
from harness.languages import gridlog


def scenario():
    with Launched(*ONE_OF_EACH, in_memory=True) as cluster:
        client, files = cluster.client(), gridlog.Client([cluster.gateway()[0]])
        client.must("mkdir", path="/v")
        client.must("create", path="/v/f")
        child, has_raised = None, False
        try:
            with files.lease("/v/f", ttl=5) as lease:
                if CONTROL:
                    client.must("lease_release", path="/v/f", token=lease.token)
                elif (child := os.fork()) == 0:
                    time.sleep(6)
        except gridlog.errors.LeaseLapsed:
            has_raised = True
        if child == 0:
            os._exit(has_raised)
        if child:
            has_raised = os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]) == 1
    return not has_raised, f"leaving the block after the lease had ended raised LeaseLapsed: {has_raised}"


main(scenario)
