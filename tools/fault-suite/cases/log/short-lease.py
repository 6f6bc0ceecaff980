"""A lease must last its whole term, even if the leader is paused just before it reads a socket.

Such a leader may stamp later requests with the time before the pause.

The pause is an ordinary SIGSTOP. A preloaded library only picks its moment: the leader's next read
from the proxy. The standby leader is down, so that the pause can be long. A client asks for a lease
near the end of the pause, and a second client then tries to take it. The second must not succeed
until the term has passed, counted from when the first sent its request.

With CONTROL=1 the pause comes at any moment, which is nearly always while the leader waits.
"""

import signal
import time

from harness.case import CONTROL, main, need, say, wait_for
from harness.cluster import Hosts
from harness.disks import shim

PAUSE, TERM, ATTEMPTS = 4, 3.0, 6
SHIM = r"""
#include <arpa/inet.h>
#include <dlfcn.h>
#include <signal.h>
#include <stdlib.h>
#include <unistd.h>
ssize_t recv(int fd, void *to, size_t size, int flags) {
    struct sockaddr_in peer; socklen_t length = sizeof peer;
    if (!getpeername(fd, (void *)&peer, &length) && peer.sin_addr.s_addr == inet_addr(getenv("PEER"))
        && !unlink(getenv("TRIGGER")))
        raise(SIGSTOP);
    return ((ssize_t (*)(int, void *, size_t, int))dlsym(RTLD_NEXT, "recv"))(fd, to, size, flags);
}
"""


def is_stopped(process):
    return open(f"/proc/{process.pid}/stat").read().rsplit(")", 1)[1].split()[0] == "T"


def scenario():
    hosts = ("127.0.1.1", "127.0.1.2", "127.0.1.3", "127.0.1.4 proxy")
    with Hosts("--proxies", "1", hosts=hosts) as cluster:
        pausing = dict(LD_PRELOAD=shim(SHIM), PEER=cluster.host["proxy-0"])
        cluster.start_all(
            lambda name: dict(pausing, TRIGGER=cluster.path(f"pause-{name}")) if name.startswith("leader") else None
        )
        cluster.kill("leader-1")
        first, second = cluster.client(timeout=10), cluster.client(timeout=10)
        need(first("mkdir", path="/v")["ok"], "no first write")
        shortest = float("inf")
        for attempt in range(ATTEMPTS):
            path = f"/v/f{attempt}"
            first.must("create", path=path)
            second.must("set_attr", path=path, size=1)
            time.sleep(1)
            name = wait_for(5, lambda: [name for name, it in cluster.nodes().items() if it["leading"]], "no leader")[0]
            leader = cluster.running[name]
            if CONTROL:
                leader.send_signal(signal.SIGSTOP)
            else:
                open(f"{cluster.root}/pause-{name}", "w").close()
            deadline = time.monotonic() + 3
            while not is_stopped(leader):
                need(time.monotonic() < deadline, "the leader does not read its sockets with recv")
                time.sleep(0.001)
            time.sleep(PAUSE)
            sent = time.monotonic()
            first.send("lease_acquire", path=path, ttl_ms=int(TERM * 1000))
            time.sleep(0.02)
            leader.send_signal(signal.SIGCONT)
            held = first.receive()
            if not held["ok"]:
                continue
            while not (taken := second("lease_acquire", path=path, ttl_ms=1000))["ok"]:
                need(time.monotonic() < sent + TERM + 20, f"the lease never ends: {taken}")
                time.sleep(0.005)
            lasted = time.monotonic() - sent
            say(f"attempt {attempt}: a lease of {TERM} s was another's after {lasted:.3f} s")
            shortest = min(shortest, lasted)
            if lasted < TERM:
                break
        need(shortest < float("inf"), "no lease was granted")
        return shortest < TERM, (
            f"a lease of {TERM:.0f} s was given to a second client {shortest:.3f} s after the first had asked for it"
        )


main(scenario)
