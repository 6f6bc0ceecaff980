"""An acceptor's disk hangs while its process lives on. The operator must be able to replace it.

A preloaded library makes its syncs wait for ever. The new acceptor is in the old one's zone, and so
hears it before the others. The library stands in for that distance, by having the two healthy
acceptors wait 10 ms before they read from the new one. With CONTROL=1 the old acceptor is killed
first.
"""

import time

from harness.case import CONTROL, main, need, within
from harness.cluster import Hosts
from harness.disks import shim

HUNG, NEW_HOST, WAIT = "acceptor-0-0", "127.0.1.4", 90
SHIM = r"""
#include <arpa/inet.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int fd) {
    while (getenv("TRIGGER") && !access(getenv("TRIGGER"), F_OK)) usleep(100000);
    return syscall(SYS_fdatasync, fd);
}
ssize_t recv(int fd, void *to, size_t size, int flags) {
    struct sockaddr_in peer; socklen_t length = sizeof peer;
    if (getenv("FAR") && !getpeername(fd, (void *)&peer, &length) && peer.sin_addr.s_addr == inet_addr(getenv("FAR")))
        usleep(10000);
    return syscall(SYS_recvfrom, fd, to, size, flags, 0, 0);
}
"""


def scenario():
    with Hosts() as cluster:
        library, trigger = shim(SHIM), f"{cluster.root}/trigger"
        shims = {name: dict(LD_PRELOAD=library, FAR=NEW_HOST) for name in cluster.named("acceptor")}
        shims[HUNG] = dict(LD_PRELOAD=library, TRIGGER=trigger)
        cluster.start_all(shims.get)
        need(cluster.once("mkdir", path="/v")["ok"], "no first write")
        open(trigger, "w").close()
        time.sleep(2)
        need(cluster.once("create", path="/v/a")["ok"], "no write beside a hung disk")
        if CONTROL:
            cluster.kill(HUNG)
        began = time.monotonic()
        replace = cluster.spawn("member", "replace", HUNG, "--name", "acceptor-new", "--address", f"{NEW_HOST}:7400")
        cluster.start("acceptor-new")
        within(WAIT, lambda: replace.poll() is not None)
        cluster.show()
        return replace.poll() != 0, (
            f"`member replace` {'had not ended' if replace.poll() is None else f'exited with {replace.poll()}'} "
            f"after {time.monotonic() - began:.1f} s"
        )


main(scenario)
