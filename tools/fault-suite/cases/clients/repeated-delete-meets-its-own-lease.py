"""A recursive delete ends in doubt without running. After `Settle`, its repeat is refused for the client's own lease.

CONTROL: the gateway does not fail, so the first delete runs.
"""

from harness.case import CONTROL, main, need, shell
from harness.cluster import ONE_OF_EACH, Launched
from harness.languages import go_program

GO = """package main
import ("context"; "fmt"; "os"; "strconv"; "syscall"; "time"; "gridlog")
func must[T any](it T, err error) T { if err != nil { panic(err) }; return it }
func main() {
    ctx, first := context.Background(), must(strconv.Atoi(os.Args[1]))
    files := must(gridlog.New(gridlog.Config{Gateways: os.Args[2:]}))
    defer must(files.Acquire(ctx, "/v/job/lock", time.Minute)).Release(ctx)
    if os.Getenv("CONTROL") != "1" {
        syscall.Kill(first, syscall.SIGSTOP)
        time.Sleep(100 * time.Millisecond)
        short, cancel := context.WithTimeout(ctx, 500*time.Millisecond)
        defer cancel()
        fmt.Println("in doubt:", gridlog.MayHaveHappened(files.DeleteAll(short, "/v/job", gridlog.If{})))
        syscall.Kill(first, syscall.SIGKILL)
        must(0, files.Settle(ctx))
        must(files.Stat(ctx, "/v/job"))
    }
    fmt.Print("the delete gave ", files.DeleteAll(ctx, "/v/job", gridlog.If{}))
}"""


def scenario():
    with Launched(*ONE_OF_EACH) as cluster:
        cluster.load(["/v/", "/v/job/", "/v/job/lock"])
        (first, process), (second, _) = cluster.gateway(), cluster.gateway()
        said = shell(go_program(cluster.root, GO), str(process.pid), first, second)
        need(CONTROL or "in doubt: true" in said, said)
        return not said.endswith("<nil>"), said


main(scenario)
