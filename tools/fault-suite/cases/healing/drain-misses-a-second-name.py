"""Two names of one machine count as one host. So `member drain --host` must empty the machine, or fail.

A replica is replaced by one on the same machine, under its second name. Once the cluster knows both names, the machine
is drained under its first. With CONTROL=1 the new replica has the first name.
"""

from harness.case import CONTROL, main, need, shell, short, wait_for
from harness.layouts import small, zoned


def scenario():
    with small("--spares", 1, hosts=zoned(3, 3, 3)) as cluster:
        old = cluster.named("replica")[0]
        host = cluster.host[old]
        with open(cluster.path("names"), "w") as names:
            names.write(f"127.0.0.1 localhost\n{host} db1\n")
        shell("mount", "--bind", names.name, "/etc/hosts")
        cluster.start_all()
        address = f"{host if CONTROL else 'db1'}:7600"
        command = cluster.spawn("member", "replace", old, "--name", "new", "--address", address)
        wait_for(20, lambda: "new" in cluster.nodes(), "the command adds no node")
        cluster.start("new")
        need(command.wait(60) == 0, "the replacement failed")
        leaders = cluster.named("leader")
        wait_for(20, lambda: CONTROL or any("correcting" in cluster.log(it) for it in leaders), "no alias was logged")
        done = cluster.attempt("member", "drain", "--host", host)
        stays = "new" in cluster.nodes()
        said = f"the drain exited {done.returncode}; the replica stays: {stays}; {short(done.stderr)}"
        return stays and not done.returncode, said


main(scenario)
