"""200 of a cluster's sidecars are on hosts that drop packets, and then its only replica is killed.

Prometheus reads /cluster/metrics every 15 s, as deploy/prometheus/prometheus.yml says. Some scrape must succeed and
show `shard_down`, as `gridlog health` does, or no alert can name it. The control has 100 silent hosts.
If PROMETHEUS names that program, it is run with the files of deploy/prometheus too, and its alerts are shown.
"""

import json
import os
import shutil
import socket
import time
import urllib.error
import urllib.request

from harness.case import CONTROL, main, need, now, say
from harness.cluster import ONE_OF_EACH, Hosts

SILENT, INTERVAL_S, SCRAPES = 100 if CONTROL else 200, 15, 5
direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def get(url):
    try:
        return 200, direct.open(url, timeout=10).read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()


def start_prometheus(cluster, leader):
    folder = shutil.copytree("deploy/prometheus", cluster.path("prometheus"))
    servers = [it["http"] for it in cluster.members.values()]
    for name, targets in {"targets": servers, "health-targets": [leader], "gateway-targets": []}.items():
        with open(f"{folder}/{name}.json", "w") as file:
            json.dump([{"targets": targets}], file)
    cluster.spawn("--web.listen-address=127.0.0.1:9090", program=os.environ["PROMETHEUS"], cwd=folder)


def scenario():
    hosts = [f"127.0.1.{n} {role}" for n, role in enumerate("batcher leader proxy acceptor replica".split(), 1)]
    hosts += [f"127.0.{2 + n // 200}.{1 + n % 200} sidecar" for n in range(SILENT)]
    with Hosts(*ONE_OF_EACH, hosts=hosts) as cluster:
        silent = []
        for name in cluster.named("sidecar"):
            host, port = cluster.members.pop(name)["address"].rsplit(":", 1)
            silent.append(socket.create_server((host, int(port))))  # Nothing ever answers.
        cluster.start_all(ready=lambda: cluster.once("stat", path="/")["ok"])
        cluster.kill(*cluster.named("replica"))
        kinds = cluster.health()[1]
        need("shard_down" in kinds, f"`gridlog health` shows only {kinds}")
        leader = cluster.members[cluster.named("leader")[0]]["http"]
        if "PROMETHEUS" in os.environ:
            start_prometheus(cluster, leader)
            time.sleep(100)
            alerts = json.loads(get("http://127.0.0.1:9090/api/v1/alerts")[1])["data"]["alerts"]
            names = sorted(
                {(it["labels"]["alertname"], it["labels"].get("kind", "")) for it in alerts if it["state"] == "firing"}
            )
            return ("GridlogCritical", "shard_down") not in names, f"after 100 s Prometheus fires {names}"
        began, answers = now(), []
        for number in range(SCRAPES):
            time.sleep(max(0, began + number * INTERVAL_S - now()))
            status, text = get(f"http://{leader}/cluster/metrics")
            answers.append("shard_down" if 'kind="shard_down"' in text else f"{status} {text.strip()[:40]}")
            say(answers[-1])
        shown = answers.count("shard_down")
        return (
            shown == 0,
            f"`health` shows shard_down, and {shown} of {SCRAPES} scrapes do; the last gave: {answers[-1]}",
        )


main(scenario)
