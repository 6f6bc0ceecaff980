"""A Python fork "waits a second or two at most for other threads' calls", also once ca.pem revokes a name.

One thread calls a frozen gateway with TLS. When its checks have grown long, the main thread forks.
CONTROL=1 revokes no name.
"""

import os
import signal
import threading
import time

from harness.case import CONTROL, main, now
from harness.cluster import ONE_OF_EACH, Launched
from harness.languages import gridlog


def scenario():
    with Launched(*ONE_OF_EACH, "--tls", in_memory=True) as cluster:
        cluster.run("certs", "gateway")
        cluster.run("certs", "client", "former", "--volume", "former")
        if not CONTROL:
            cluster.run("certs", "revoke", "former")
        address, gateway = cluster.gateway()
        tls = gridlog.Tls(f"{cluster.dir}/certs/ca.pem", f"{cluster.dir}/certs/admin.pem")
        files, waits = gridlog.Client([address], tls=tls, timeout=60), []
        gateway.send_signal(signal.SIGSTOP)
        threading.Thread(target=files.stat, args=["/"], daemon=True).start()
        for _ in range(5):
            time.sleep(1.3)
            began = now()
            if not os.fork():
                os._exit(0)
            waits.append(round(now() - began, 1))
        gateway.send_signal(signal.SIGCONT)
        return max(waits) > 4, f"the forks took {waits} s"


main(scenario)
