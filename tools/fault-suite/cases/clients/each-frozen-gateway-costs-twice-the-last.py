"""Go and Python give each further silent gateway twice as long, so a call never gets past the fourth.

A client lists six gateways. The first four are frozen, as if their machine or their zone had gone silent, and the
last two serve. A new client makes one `stat`. Another has held a lease of 15 s since before the fault, and does
nothing else.

It demands that the `stat` succeeds within its 10 s and that the lease is kept: "Each call is retried over all the
gateways", and "Leaving a frozen gateway takes a second: give leases terms of 5 s or more". At a second each, both
would. The control freezes only the first gateway.
"""

import signal
import subprocess
import time

from harness.case import CONTROL, main, need, now, say
from harness.cluster import ONE_OF_EACH, Launched
from harness.languages import go_program, gridlog

FROZEN, TERM_S = 1 if CONTROL else 4, 15
GO = """
package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"gridlog"
)

func main() {
	ctx, config := context.Background(), gridlog.Config{Gateways: os.Args[1:]}
	holder, _ := gridlog.New(config)
	lease, err := holder.Acquire(ctx, "/acme/go", 15*time.Second)
	if err != nil {
		panic(err)
	}
	fmt.Println("held")
	fmt.Scanln()
	fresh, _ := gridlog.New(config)
	began := time.Now()
	_, err = fresh.Stat(ctx, "/acme")
	time.Sleep(time.Until(began.Add(17 * time.Second)))
	fmt.Println(err == nil, lease.Held())
}
"""


def scenario():
    with Launched(*ONE_OF_EACH) as cluster:
        program = go_program(cluster.root, GO)
        addresses, processes = zip(*(cluster.gateway() for _ in range(6)))
        holder = gridlog.Client(addresses)
        holder.mkdir("/acme"), holder.create("/acme/go"), holder.create("/acme/python")
        lease = holder.lease("/acme/python", ttl=TERM_S)
        go = cluster.spawn(*addresses, program=program, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        need(go.stdout.readline() == "held\n", "Go got no lease")
        for process in processes[:FROZEN]:
            process.send_signal(signal.SIGSTOP)
        time.sleep(0.2)
        print(file=go.stdin, flush=True)
        began, wrong = now(), []
        try:
            gridlog.Client(addresses).stat("/acme")
        except gridlog.errors.Unavailable as error:
            say(error)
            wrong.append(f"Python's stat failed after {now() - began:.0f} s")
        time.sleep(max(0, began + TERM_S + 2 - now()))
        wrong += ["Python lost its lease"] * (not lease.held)
        answered, held = go.stdout.readline().split()
        wrong += ["Go's stat failed"] * (answered != "true") + ["Go lost its lease"] * (held != "true")
        need(gridlog.Client(addresses[4:]).stat("/acme"), "the last gateways do not serve")
        return bool(wrong), "; ".join(wrong) or "both clients found a gateway, and kept their leases"


main(scenario)
