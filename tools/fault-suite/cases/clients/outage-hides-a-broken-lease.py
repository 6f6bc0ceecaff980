"""Another client breaks a lease and takes the lock. While that shard restarts, the holder deletes a tree in another
volume.

It demands that the holder is told that its lease had lapsed. The control's delete has no `break_leases`.
"""

import subprocess

from harness.case import CONTROL, main, need, now
from harness.cluster import ONE_OF_EACH, NodeByNode
from harness.languages import go_program, gridlog

GO = """package main
import ("context"; "fmt"; "os"; "time"; "gridlog")
func must[T any](it T, err error) T { if err != nil { panic(err) }; return it }
func main() {
    ctx, holder := context.Background(), must(gridlog.New(gridlog.Config{Gateways: os.Args[1:2]}))
    lease := must(holder.Acquire(ctx, "/jobs/go/lock", 10*time.Minute))
    fmt.Println(); fmt.Scanln()
    short, cancel := context.WithTimeout(ctx, 3*time.Second)
    defer cancel()
    must(0, holder.DeleteAll(short, "/scratch/go", gridlog.If{BreakLeases: os.Getenv("CONTROL") != "1"}))
    fmt.Println(); fmt.Scanln()
    fmt.Println(lease.Release(ctx))
}"""


def scenario():
    with NodeByNode(*ONE_OF_EACH, "--shards", "2") as cluster:
        cluster.start_all()
        address, _ = cluster.gateway()
        holder, other = gridlog.Client([address], timeout=3), gridlog.Client([address])
        for folder in "/jobs/py", "/jobs/go", "/scratch/py", "/scratch/go":
            other.mkdir(folder, parents=True)
            other.create(f"{folder}/lock")
        cluster.put("/scratch", 0), cluster.put("/jobs", 1)
        streams = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        go = subprocess.Popen([go_program(cluster.root, GO), address], **streams)
        go.stdout.readline()

        def go_on():
            print(file=go.stdin, flush=True)
            return need(go.stdout.readline(), "the Go program failed").strip()

        replica = cluster.named("replica")[-1]
        try:
            with holder.lease("/jobs/py/lock", 600):
                for folder in "/jobs/py", "/jobs/go":
                    other.delete(folder, recursive=True, break_leases=True)
                    other.mkdir(folder), other.create(f"{folder}/lock"), other.lease(f"{folder}/lock", 600)
                cluster.kill(replica)
                began = now()
                holder.delete("/scratch/py", recursive=True, break_leases=not CONTROL)
                took = now() - began
                go_on()
                cluster.start(replica)
                other.stat("/jobs")
            python = "nothing"
        except gridlog.errors.LeaseLapsed:
            python = "LeaseLapsed"
        released = go_on()
        line = f"Python's delete took {took:.1f} s and its block raised {python}, and Go's Release gave {released}"
        return python == "nothing" or released == "<nil>", line


main(scenario)
