"""A job commits by renaming a directory while `gridlog export` walks the volume.

The directory goes from a part that the walk has not reached to one that it has passed. Its files never leave the
volume. The export must have them, or fail and say why. The control renames first, and the export must then succeed.

GAP=1: the export is paused meanwhile, and other writes push the rename out of the change feed.
"""

import os
import signal
import subprocess

from harness.case import CONTROL, main
from harness.cluster import SMALL, Launched

FILES = 100
GAP = "GAP" in os.environ


def scenario():
    with Launched(*SMALL, "--lanes", "1", settings=dict(feed_mib=1)) as cluster:
        cluster.load(["/acme/a/", *(f"/acme/z/job/part-{n}" for n in range(FILES))])
        # The listing of this directory is larger than a pipe, so the walk waits in it for its reader.
        cluster.fill("/acme/m", 20_000)
        commit = lambda: cluster.run("mv", "/acme/z/job", "/acme/a/job")
        if CONTROL:
            commit()
        export = cluster.spawn("export", "/acme", stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        listing = export.stdout.read(20_000)
        if not CONTROL:
            if GAP:
                export.send_signal(signal.SIGSTOP)
                os.waitpid(export.pid, os.WUNTRACED)
                cluster.run("create", "/acme/a/first")
            commit()
            if GAP:
                ask = cluster.client()
                for _ in range(600):
                    ask.must("set_attr", path="/acme/a/first", data=os.urandom(2700).hex())
                export.send_signal(signal.SIGCONT)
        listing += export.stdout.read()
        said, missing, status = export.stderr.read(), FILES - listing.count("job/part-"), export.wait()
        is_explained = not CONTROL and status == 1 and "a directory was renamed meanwhile" in said
        is_right = is_explained or (missing, status) == (0, 0)
        return not is_right, f"it lacks {missing} of {FILES} files, exits with {status}, and says {said[:150]!r}"


main(scenario)
