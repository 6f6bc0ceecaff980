"""A dead shard must stop only the requests that need it (docs/guarantees.md).

Callers write to a healthy volume through a gateway, whose writes without an identity share one
session of the Rust client. Then ONE write is sent to a volume on a dead shard, and holds that
session's floor down. CONTROL=1 kills the shard but sends it no write.
"""

import os
import signal
import subprocess
import time

from harness.case import CONTROL, main, need
from harness.cluster import Launched
from harness.languages import go_program

GO = """package main
import ("context"; "fmt"; "os"; "sync/atomic"; "time"
	"google.golang.org/grpc"; "google.golang.org/grpc/credentials/insecure"; "gridlog/pb")
func main() {
	conn, _ := grpc.NewClient(os.Args[1], grpc.WithTransportCredentials(insecure.NewCredentials()))
	files, done := pb.NewNamespaceClient(conn), new(atomic.Int64)
	for range 256 {
		go func() {
			for {
				_, err := files.SetAttr(context.Background(), &pb.SetAttrRequest{Path: "/healthy/f"})
				if err == nil { done.Add(1) }
			}
		}()
	}
	for second := range 16 {
		if second == 4 && os.Args[2] == "send" {
			go files.Create(context.Background(), &pb.CreateRequest{Path: "/dead/f"})
		}
		time.Sleep(time.Second)
		fmt.Println(done.Swap(0))
	}
}
"""


def scenario():
    with Launched("--shards", "2", "--replicas", "1", "--lanes", "1") as cluster:
        program = go_program(cluster.root, GO)
        for volume, shard in [("healthy", "0"), ("dead", "1")]:
            cluster.run("mkdir", f"/{volume}")
            cluster.attempt("volume", "move", volume, shard)
        cluster.run("create", "/healthy/f")
        os.kill(cluster.pid("replica-1-0"), signal.SIGKILL)
        time.sleep(3)
        ask = cluster.client(timeout=1)
        need(ask("stat", path="/healthy/f")["ok"] and not ask("stat", path="/dead")["ok"], "the wrong shard is down")
        load = cluster.spawn(cluster.gateway()[0], "no" if CONTROL else "send", program=program, stdout=subprocess.PIPE)
        rates = [int(line) for line in load.stdout]
        before, during = sorted(rates[1:4])[1], rates[4:14]
        need(before > 3000, f"only {before} writes a second, which is too few to show it")
        stalled = sum(rate < before / 20 for rate in during)
        return stalled >= 3, f"writes a second to the healthy volume: {before} before, and then {during}"


main(scenario)
