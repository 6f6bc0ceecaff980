"""A machine has two names. An acceptor is replaced by one under the second name, beside another of its column.

That puts a write quorum on one machine, so the replacement must be refused, and `health --may-stop` must take either
name for the whole machine. With CONTROL=1 the second name is another machine's, and the replacement must be made.
"""

from harness.case import CONTROL, main, need, shell, short, wait_for
from harness.cluster import Hosts

HOSTS = ["127.0.1.1", "127.0.1.2", "127.0.1.3"]


def scenario():
    with Hosts("--lanes", 1, "--unbatchers", 0, hosts=HOSTS, settings={"memory_limit_mib": 256}) as cluster:
        with open(cluster.path("names"), "w") as names:
            names.write(f"127.0.0.1 localhost\n{'127.0.1.4' if CONTROL else HOSTS[0]} db1\n")
        shell("mount", "--bind", names.name, "/etc/hosts")
        cluster.start_all()
        _, second, third = (next(it for it in cluster.named("acceptor") if cluster.host[it] == at) for at in HOSTS)
        with open(cluster.path("replace.log"), "w") as log:
            order = "member", "replace", third, "--name", "new", "--address", "db1:7500"
            command = cluster.spawn(*order, stdout=log, stderr=log)
        wait_for(20, lambda: "new" in cluster.nodes(), "the command adds no node")
        cluster.start("new")
        is_refused, said = command.wait(60) != 0, open(log.name).read()
        if CONTROL or not is_refused:
            return is_refused == CONTROL, f"the replacement was {'refused' if is_refused else 'made'}: {short(said)}"
        need("a whole write quorum" in said, f"it was refused for another reason: {short(said)}")
        cluster.kill(second)
        verdict = cluster.attempt("health", "--may-stop", "db1")
        return verdict.returncode != 2, f"the replacement was refused, and `--may-stop db1` said: {verdict.stdout}"


main(scenario)
