"""A Go or Python watcher that resumes from changes which are no longer kept must be told `trimmed`.

It watches `/`, and the changes have been dropped on the shard that is not asked first. `gridlog
watch` is told at once. The two clients must be told within 30 s. CONTROL=1 watches the volume
itself.
"""

import subprocess
import threading
import time

from harness.case import CONTROL, main, need
from harness.cluster import Launched
from harness.languages import go_program, gridlog

GO = """package main
import ("context"; "fmt"; "os"; "strconv"; "time"; "gridlog")
func main() {
	files, _ := gridlog.New(gridlog.Config{Gateways: os.Args[1:2]})
	after, _ := strconv.ParseUint(os.Args[3], 10, 64)
	time.AfterFunc(30*time.Second, func() { fmt.Println("nothing"); os.Exit(0) })
	for change, err := range files.Resume(os.Args[2], after).Changes(context.Background()) {
		fmt.Println(change, err)
		return
	}
}
"""


def scenario():
    with Launched("--shards", "2", "--replicas", "1", "--lanes", "1", settings=dict(feed_mib=1)) as cluster:
        program = go_program(cluster.root, GO)
        cluster.run("mkdir", "/acme")
        cluster.attempt("volume", "move", "acme", "1")
        path = "/acme" if CONTROL else "/"
        after, ask = cluster.position(path), cluster.client(timeout=20)
        deep = "/acme"
        for _ in range(15):
            deep += "/" + "d" * 250
            need(ask("mkdir", path=deep)["ok"], "cannot make a directory")
        for number in range(600):
            need(ask("create", path=f"{deep}/{number}")["ok"], "cannot make a file")
        time.sleep(1.5)
        said = cluster.attempt("watch", path, "--from", str(after), "--count", "1").stderr
        need("trimmed" in said, f"the changes were not trimmed: {said}")

        address, saw = cluster.gateway()[0], {"Python": "nothing"}
        go = cluster.spawn(address, path, str(after), program=program, stdout=subprocess.PIPE)

        def watch():
            try:
                saw["Python"] = f"the change {next(iter(gridlog.Client([address]).watch(path, after=after))).position}"
            except gridlog.errors.Error as error:
                saw["Python"] = type(error).__name__.lower()

        watcher = threading.Thread(target=watch, daemon=True)
        watcher.start()
        watcher.join(30)
        line = go.stdout.readline().strip()
        saw["Go"] = "trimmed" if "trimmed" in line else line
        told = ", and ".join(f"the {name} client was told {what}" for name, what in saw.items())
        return any(what != "trimmed" for what in saw.values()), f"`gridlog watch` was told trimmed; within 30 s {told}"


main(scenario)
