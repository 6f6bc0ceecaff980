"""Once `init --tls` has succeeded, a power cut must lose no key or certificate.

CONTROL=1 looks at the files as they are, with no power cut.
"""

import os

from harness.case import CONTROL, main, need
from harness.power import WatchedDisk
from harness.programs import site


def scenario():
    os.mkdir(folder := site.path("disk"))
    with open(site.path("hosts"), "w") as hosts:
        hosts.write("127.0.1.1\n")
    disk = WatchedDisk(folder)
    flags = ["--certs", f"{folder}/new/certs", "--output", site.path("cluster.toml")]
    site.run("init", "--hosts", hosts.name, "--tls", *flags, env=disk.env)
    live = {path: it for path, it in disk.live().items() if path.endswith((".pem", ".key"))}
    need("new/certs/ca.key" in live, "no authority was made")
    lost = sorted(path for path, _ in live.items() - (live if CONTROL else disk.image()).items())
    return bool(lost), f"a power cut loses {len(lost)} of {len(live)} files: {lost[:3]}"


main(scenario)
