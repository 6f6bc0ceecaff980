"""Another client renames the directory of a leased file, breaks the lease, and leases a new file at that path.
Meanwhile the holder's client deletes scratch directories in another volume.

The holder must be told: leaving Python's `with` block must raise `LeaseLapsed`, and Go's `Release` must fail.

CONTROL: the scratch directories are deleted without `recursive`.
DEEP=1: the rename takes the file to a path of over 4,096 bytes, where it is renewed twice.
"""

import os
import threading

from harness.case import CONTROL, main, need, shell
from harness.cluster import ONE_OF_EACH, Launched
from harness.languages import go_program, gridlog

ROUNDS = 6
DEEP = "DEEP" in os.environ
GO = """package main

import (
	"context"
	"fmt"
	"gridlog"
	"os"
	"path"
	"strconv"
	"strings"
	"time"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func main() {
	ctx, config := context.Background(), gridlog.Config{Gateways: os.Args[1:2]}
	holder, other, untold := must(gridlog.New(config)), must(gridlog.New(config)), 0
	remove := holder.DeleteAll
	if os.Getenv("CONTROL") == "1" {
		remove = holder.Delete
	}
	go func() {
		for {
			must(holder.MkdirAll(ctx, "/go-scratch/d", gridlog.Attrs{}))
			must(0, remove(ctx, "/go-scratch/d", gridlog.If{}))
		}
	}()
	for round := range must(strconv.Atoi(os.Args[2])) {
		queued, running := fmt.Sprint("/go/queued-", round), fmt.Sprint("/go/running-", round)
		lock, pause := queued+"/lock", 1200*time.Millisecond
		if os.Getenv("DEEP") != "" {
			lock, pause = queued+strings.Repeat("/"+strings.Repeat("d", 250), 16)+"/", 2200*time.Millisecond
			lock += strings.Repeat("f", 4096-len(lock))
		}
		must(other.MkdirAll(ctx, path.Dir(lock), gridlog.Attrs{}))
		must(other.Create(ctx, lock, gridlog.Attrs{}))
		lease := must(holder.Acquire(ctx, lock, 3*time.Second))
		must(0, other.Rename(ctx, queued, running, gridlog.RenameOptions{}))
		time.Sleep(pause)
		must(0, lease.Context().Err())
		must(0, other.DeleteAll(ctx, running, gridlog.If{BreakLeases: true}))
		<-lease.Context().Done()
		if lease.Release(ctx) == nil {
			untold++
		}
	}
	fmt.Print(untold)
}
"""


def is_untold(holder, other, number):
    queued, running = f"/jobs/queued-{number}", f"/jobs/running-{number}"
    path = f"{queued}/lock"
    if DEEP:
        path = (queued + ("/" + "d" * 250) * 16 + "/").ljust(4096, "f")
    other.mkdir(os.path.dirname(path), parents=True)
    other.create(path)
    try:
        with holder.lease(path, 3) as lease:
            other.rename(queued, running)
            need(not lease.lost.wait(2.2 if DEEP else 1.2), "the lease did not follow the rename")
            other.delete(running, recursive=True, break_leases=True)
            other.mkdir(running)
            other.create(f"{running}/lock")
            with other.lease(f"{running}/lock", 30):
                lease.lost.wait(5)
    except gridlog.errors.LeaseLapsed:
        return False
    return True


def scenario():
    with Launched(*ONE_OF_EACH) as cluster:
        address, done = cluster.gateway()[0], threading.Event()
        holder, other = gridlog.Client([address]), gridlog.Client([address])

        def clean():
            while not done.is_set():
                holder.mkdir("/scratch/d", parents=True)
                holder.delete("/scratch/d", recursive=not CONTROL)

        threading.Thread(target=clean, daemon=True).start()
        python = sum(is_untold(holder, other, number) for number in range(ROUNDS))
        done.set()
        go = int(shell(go_program(cluster.root, GO), address, str(ROUNDS)))
        return python + go > 0, f"of {ROUNDS} broken leases, Python hid {python} and Go hid {go}"


main(scenario)
