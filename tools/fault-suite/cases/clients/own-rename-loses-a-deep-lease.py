"""A client renames a directory above its leased file, whose path then has 4,097 bytes.

The lease must follow, in Python and in Go, as it does when another client makes the same rename.

CONTROL: another client makes the rename.
"""

import time

from harness.case import CONTROL, main, shell
from harness.cluster import ONE_OF_EACH, Launched
from harness.languages import go_program, gridlog

GO = """package main

import (
	"context"
	"fmt"
	"gridlog"
	"os"
	"time"
)

func main() {
	ctx, config := context.Background(), gridlog.Config{Gateways: os.Args[1:2]}
	holder, _ := gridlog.New(config)
	renamer := holder
	if os.Getenv("CONTROL") == "1" {
		renamer, _ = gridlog.New(config)
	}
	lease, err := holder.Acquire(ctx, os.Args[2], 6*time.Second)
	if err == nil {
		err = renamer.Rename(ctx, "/go/a", "/go/ab", gridlog.RenameOptions{})
	}
	if err != nil {
		panic(err)
	}
	time.Sleep(3 * time.Second)
	fmt.Print(lease.Held(), " ", lease.Release(ctx))
}
"""


def longest_file(files, volume):
    directory = f"/{volume}/a" + ("/" + "d" * 250) * 16
    files.mkdir(directory, parents=True)
    path = f"{directory}/".ljust(4096, "f")
    files.create(path)
    return path


def scenario():
    with Launched(*ONE_OF_EACH) as cluster:
        address, _ = cluster.gateway()
        holder = gridlog.Client([address])
        lease = holder.lease(longest_file(holder, "py"), 6)
        (gridlog.Client([address]) if CONTROL else holder).rename("/py/a", "/py/ab")
        time.sleep(3)
        held, error = lease.held, None
        try:
            lease.release()
        except gridlog.errors.Error as raised:
            error = raised
        go = shell(go_program(cluster.root, GO), address, longest_file(holder, "go"))
        return not held or error or go != "true <nil>", f"held, and the release: Python {held} {error!r}; Go {go}"


main(scenario)
