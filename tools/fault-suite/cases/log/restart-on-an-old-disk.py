"""An acceptor's process restarts on an image of its own disk, while its machine stays up.

Only it and a peer that is now down have voted for the last file. The image is from before that, when
it served with the third acceptor alone, so only its machine's memory shows that the disk is old. The
third acceptor and it must not go on. Once the peer is back, the file must be there. With CONTROL=1
the disk is left as it is.
"""

import shutil
import signal
import time

from harness.case import CONTROL, main, need, within
from harness.cluster import Hosts

DOWN, RESTARTED, BEHIND = "acceptor-0-0", "acceptor-0-1", "acceptor-0-2"


def scenario():
    with Hosts() as cluster:
        cluster.start_all()
        need(cluster.once("mkdir", path="/v")["ok"], "no first write")
        folder, image = cluster.folders[RESTARTED], f"{cluster.root}/image"
        cluster.kill(DOWN)
        time.sleep(2)
        cluster.send_signal(signal.SIGSTOP, RESTARTED)
        time.sleep(0.5)
        shutil.copytree(folder, image)
        cluster.send_signal(signal.SIGCONT, RESTARTED)
        cluster.start(DOWN)
        need(within(30, lambda: cluster.is_voter(DOWN)), "the peer did not rejoin")
        # It must stay a voter, or it would make no quorum with any disk.
        cluster.send_signal(signal.SIGSTOP, BEHIND)
        need(within(30, lambda: cluster.once("create", path="/v/a").get("error") in (None, "exists")), "no write")
        time.sleep(2)
        cluster.kill(DOWN, RESTARTED)
        if not CONTROL:
            shutil.rmtree(folder)
            shutil.move(image, folder)
        cluster.send_signal(signal.SIGCONT, BEHIND)
        cluster.start(RESTARTED, after_reboot=False)
        has_voted = within(5, lambda: cluster.is_voter(RESTARTED))
        cluster.start(DOWN, after_reboot=False)
        has_file = within(30, lambda: cluster.once("stat", path="/v/a")["ok"])
        cluster.show()
        return (has_voted and not CONTROL) or not has_file, (
            f"without its peer the acceptor {'voted' if has_voted else 'did not vote'}, and afterwards the file was "
            f"{'there' if has_file else 'missing'}"
        )


main(scenario)
