"""The Go client must get back to a gateway that is well, after its one connection has silently
died.

From some moment, the packets of that connection are dropped, as by a NAT, firewall or load balancer
that has forgotten it. The gateway is healthy, and takes new connections all the while. CONTROL=1
resets the connection instead.
"""

import subprocess
import time

from harness.case import CONTROL, main, need
from harness.cluster import Launched
from harness.languages import go_program
from harness.network import firewall

GO = """package main
import ("bufio"; "context"; "fmt"; "os"; "gridlog")
func main() {
	files, _ := gridlog.New(gridlog.Config{Gateways: os.Args[1:2]})
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		_, err := files.Stat(context.Background(), "/")
		fmt.Println(err)
	}
}
"""


def scenario():
    with Launched() as cluster:
        program, address = go_program(cluster.root, GO), cluster.gateway()[0]

        def client():
            process = cluster.spawn(address, program=program, stdin=subprocess.PIPE, stdout=subprocess.PIPE)

            def stat():
                print(file=process.stdin, flush=True)
                return process.stdout.readline().strip()

            return stat

        stat = client()
        need(stat() == "<nil>", "the first call failed")
        port = (
            subprocess.check_output(["ss", "-Htn", "state", "established", "dst", address], text=True)
            .split()[2]
            .split(":")[1]
        )
        fate = "reject with tcp reset" if CONTROL else "drop"
        firewall(f"tcp sport {port} {fate}", f"tcp dport {port} tcp flags & rst == 0 drop")
        need(client()() == "<nil>", "a new client cannot reach the gateway")
        began, failures = time.monotonic(), 0
        while time.monotonic() - began < 90:
            if (said := stat()) == "<nil>":
                return False, f"the client was served again after {time.monotonic() - began:.0f} s"
            failures += 1
        return True, (
            f"a new client is served at once, but all {failures} calls of the old one failed, for 90 s: {said[:110]}"
        )


main(scenario)
