"""`gridlog health` must report an outage if a shard answers nothing.

The hosts of one shard lose their network to the other servers, while the operator still reaches
them all. CONTROL=1 makes no cut.
"""

import json
import time

from harness.case import CONTROL, main, need
from harness.cluster import THREE_HOSTS, Hosts
from harness.network import between, firewall


def scenario():
    core = [f"{host} batcher,leader,proxy,acceptor,unbatcher" for host in THREE_HOSTS]
    hosts = core + [f"127.0.2.{n} replica" for n in (1, 2, 3, 4)]
    cluster = Hosts("--lanes", "1", "--shards", "2", "--replicas", "2", hosts=hosts)
    cluster.start_all()
    cluster.run("mkdir", "/v")
    cluster.run("volume", "move", "v", "1")
    need(cluster.ask("create", path="/v/f")["ok"], "cannot create a file")
    if not CONTROL:
        firewall(*between([cluster.host[name] for name in cluster.named("replica-1")], THREE_HOSTS))
    time.sleep(12)
    health = cluster.attempt("health", "--json")
    asked = [{"op": "stat", "path": "/v/f"}, {"op": "create", "path": "/v/g"}]
    answers = cluster.attempt("pipe", "--timeout", "3", input="".join(json.dumps(it) + "\n" for it in asked)).stdout
    served = sum(json.loads(line)["ok"] for line in answers.splitlines())
    report = json.loads(health.stdout)
    line = (
        f"{served} of 2 requests were served; health exits {health.returncode}: {report['summary']} "
        f"{sorted({it['kind'] for it in report['troubles']})}"
    )
    return served < 2 and health.returncode < 2, line


main(scenario)
