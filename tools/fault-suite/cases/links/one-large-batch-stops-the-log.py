"""The proxy leaders can send 5 Mbit/s, which carries their light load with ease. An import of 500
KB runs for two seconds at most. The light load should then be served again.

CONTROL=1 runs no import.
"""

import hashlib

from harness.case import CONTROL, exceeds, main, percent_below
from harness.load import Dedicated, Load, loaded
from harness.network import heal, throttle


def scenario():
    with Dedicated() as cluster:
        cluster.start_all()
        flags = loaded(cluster, "[clients]\nconnections = 8\n")
        cluster.run("mkdir", "/v")
        with open(listing := f"{cluster.root}/listing", "w") as file:
            file.writelines(f"/v/{(hashlib.sha512(b'%d' % n).hexdigest() * 2)[:200]}\0" for n in range(2500))
        load = Load(cluster, flags, rate=500, seconds=45)
        load.at(1)
        throttle(cluster, cluster.named("proxy"), "5mbit", "src")
        load.at(4)
        if not CONTROL:
            importer = cluster.spawn("import", listing)
            load.at(6)
            importer.kill()
        load.at(45)
        elections = sum(
            node["counts"].get("elections_won", 0)
            for name, node in cluster.nodes().items()
            if name.startswith("leader")
        )
        heal()
        writes = load.finish().show().writes_against((1, 4), 30, 45)
    return percent_below(writes, 80) or exceeds(load.mean_ms(30, 45), 200), (
        f"from 24 to 39 s after the import was killed, {writes}% of the writes were answered, requests took "
        f"{load.mean_ms(30, 45)} ms on average, and there had been {elections} elections"
    )


main(scenario)
