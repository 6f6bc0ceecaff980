"""A machine that has been replaced boots on its own disks, and an operator vouches for it.

1. The first host dies. Its nodes start again with empty folders, as docs/changing.md says.
2. The third host goes down. The other two acknowledge a file, and go down too.
3. The third host and the first machine boot. No disk was restored, so the operator vouches for both.

Neither disk has the file, so the cluster must wait for the second host. With CONTROL=1 the new machine
boots in place of the first, and the same words must be enough.
"""

from harness.case import CONTROL, main, need, wait_for, within
from harness.cluster import THREE_HOSTS, Hosts

PATH = "/v/acknowledged"


def scenario() -> tuple[bool, str]:
    with Hosts(*"--batchers 3 --leaders 3 --proxies 3 --unbatchers 3".split()) as cluster:
        first, second, third = ([name for name, at in cluster.host.items() if at == host] for host in THREE_HOSTS)
        cluster.start_all()
        need(cluster.once("mkdir", path="/v", timeout=30)["ok"], "no first write")

        first_folders = dict(cluster.folders)
        cluster.kill(*first)
        cluster.folders.update({name: f"{cluster.root}/new/{name}" for name in first})
        cluster.start(*first)
        wait_for(60, cluster.is_well, "the new machine did not catch up")

        cluster.kill(*third)
        wait_for(60, lambda: cluster.once("create", path=PATH).get("error") in (None, "exists"), "no write")
        cluster.kill(*first, *second)
        if not CONTROL:
            cluster.folders = first_folders
        cluster.start(*first, *third)

        def is_advised(words: str) -> bool:
            return any(words in why for it in cluster.nodes().values() for why in it.get("waiting") or [])

        def has_answer() -> bool:
            return cluster.once("stat", path=PATH).get("error") in (None, "not_found")

        acceptors = [name for name in cluster.named("acceptor") if name not in second]
        both = " because {}, {} restarted".format(*acceptors)
        wait_for(30, lambda: is_advised(both), "`gridlog status` does not say for whom the cluster waits")
        # A word covers only the promises that a leader has shown to the acceptor, so it is given again.
        for _ in range(2):
            cluster.run("vouch", "--only-copy", *acceptors)
            wait_for(60, lambda: is_advised("--never-replaced") or has_answer(), "neither advice nor an answer")
        without_second = cluster.once("stat", path=PATH, timeout=30 if CONTROL else 2)
        cluster.start(*second)
        has_file = within(30, lambda: cluster.once("stat", path=PATH)["ok"])
        cluster.show()
        is_wrong = not without_second["ok"] if CONTROL else without_second.get("error") == "not_found"
        return is_wrong or not has_file, (
            f"after the words a read of the file gave {without_second.get('error', 'the file')}, and with the second "
            f"host back the file was {'there' if has_file else 'missing'}"
        )


main(scenario)
