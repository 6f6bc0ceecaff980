"""With TLS, the tenant `acme` floods the cluster with reads of the last of 16,000 empty records, through a gateway.

The tenant `shop` appends one line at a time. It must wait about as on a full cluster (docs/guarantees.md), which
is taken as a median under 25 ms. CONTROL=1 floods the last of 250 records of 64 bytes.
"""

import statistics
import subprocess
import time

from harness.case import CONTROL, exceeds, main, need, now
from harness.cluster import ONE_OF_EACH, Launched
from harness.languages import go_program

RECORDS, LINE = (250, "x" * 64 + "\n") if CONTROL else (16_000, "\n")
FLOOD = """package main

import (
	"context"
	"os"
	"strconv"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"gridlog"
	"gridlog/pb"
)

func main() {
	security, _ := gridlog.LoadTLS(os.Args[2]+"/ca.pem", os.Args[2]+"/acme.pem")
	last, _ := strconv.ParseUint(os.Args[3], 10, 64)
	for range 2 {
		connection, _ := grpc.NewClient(os.Args[1], grpc.WithTransportCredentials(credentials.NewTLS(security)))
		streams := pb.NewStreamsClient(connection)
		for range 1000 {
			go func() {
				for {
					streams.Read(context.Background(), &pb.ReadRequest{Stream: "acme/ticks", Position: &last})
				}
			}()
		}
	}
	select {}
}
"""


def scenario():
    with Launched(*ONE_OF_EACH, "--machine", "stream", "--tls") as cluster:
        for tenant in "acme", "shop":
            cluster.run("certs", "client", tenant, "--volume", tenant)
        cluster.run("certs", "gateway")
        cluster.run("--as", "acme", "stream", "append", "acme/ticks", input=LINE * RECORDS)
        pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        shop = cluster.spawn("--as", "shop", "stream", "append", "shop/orders", **pipes)
        program = go_program(cluster.root, FLOOD)
        flood = cluster.spawn(cluster.gateway()[0], f"{cluster.dir}/certs", RECORDS - 1, program=program)
        time.sleep(2)
        end, waits = now() + 8, []
        while (began := now()) < end:
            print("an order", file=shop.stdin, flush=True)
            need(shop.stdout.readline(), "an append failed")
            waits.append(1000 * (now() - began))
            time.sleep(0.02)
        need(flood.poll() is None, "the flood ended")
        median = statistics.median(waits)
        return exceeds(median, 25), f"`shop` waited for a median of {median:.0f} ms, and at most {max(waits):.0f}"


main(scenario)
