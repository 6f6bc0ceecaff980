// Command rate measures the Go client, and checks every answer. scripts/interfaces.py runs it.
//
// The volume must have the directories 000 to 999, each with a file f whose size is that number.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"gridlog"
)

const directories = 1000

var (
	op       = flag.String("op", "stat", "stat, create or watch")
	gateways = flag.String("gateways", "127.0.0.1:50051", "with commas; a watch's writers use all but the first")
	volume   = flag.String("volume", "/whole", "")
	callers  = flag.Int("callers", 1, "goroutines that make calls")
	seconds  = flag.Float64("seconds", 2, "")
	watchers = flag.Int("watchers", 1, "each has a directory of its own")
	rate     = flag.Float64("rate", 1000, "changes a second that are offered to the watchers")

	ctx       = context.Background()
	directory [directories]string
)

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	flag.Parse()
	for number := range directory {
		directory[number] = fmt.Sprintf("%s/%03d", *volume, number)
	}
	var clients []*gridlog.Client
	for address := range strings.SplitSeq(*gateways, ",") {
		client := must(gridlog.New(gridlog.Config{Gateways: []string{address}}))
		defer client.Close()
		clients = append(clients, client)
	}
	files, length := clients[0], time.Duration(*seconds*float64(time.Second))
	var report map[string]any
	switch *op {
	case "stat":
		report = repeat(length, func(caller, call int) bool {
			number := (caller + call*7) % directories
			if must(files.Stat(ctx, directory[number]+"/f")).Size != uint64(number) {
				log.Fatal("a stat gave another file's size")
			}
			return true
		})
	case "create":
		process := fmt.Sprintf("/%d-", os.Getpid())
		report = repeat(length, func(caller, call int) bool {
			path := directory[(caller+call*7)%directories] + process + strconv.Itoa(caller) + "-" + strconv.Itoa(call)
			must(files.Create(ctx, path, gridlog.Attrs{}))
			return true
		})
	case "watch":
		report = watch(length, files, clients[1:])
	default:
		log.Fatal("-op is stat, create or watch")
	}
	fmt.Println(string(must(json.Marshal(report))))
}

// repeat has each caller make one call after another, until the time is up or it makes none.
func repeat(length time.Duration, call func(caller, call int) bool) map[string]any {
	var all sync.WaitGroup
	var total atomic.Int64
	began := time.Now()
	for caller := range *callers {
		all.Go(func() {
			calls := 0
			for time.Since(began) < length && call(caller, calls) {
				calls++
			}
			total.Add(int64(calls))
		})
	}
	all.Wait()
	return map[string]any{"calls": total.Load(), "seconds": max(length, time.Since(began)).Seconds()}
}

// watch reports the time from when a write begins until its watcher has it. The write's mtime carries the first.
func watch(length time.Duration, files *gridlog.Client, writers []*gridlog.Client) map[string]any {
	var all sync.WaitGroup
	var seen atomic.Int64
	origin, lags := time.Now(), make([][]time.Duration, *watchers)
	watching, stop := context.WithCancel(ctx)
	for number := range *watchers {
		watch := must(files.Watch(ctx, directory[number]))
		all.Go(func() {
			for change, err := range watch.Changes(watching) {
				if err != nil {
					return
				}
				if change.Path != directory[number]+"/f" {
					log.Fatal("a watcher saw another's change")
				}
				lags[number] = append(lags[number], time.Since(origin)-time.Duration(change.Written.GetMtimeMs()))
				seen.Add(1)
			}
		})
	}
	time.Sleep(time.Second / 2)
	began := time.Now()
	report := repeat(length, func(caller, call int) bool {
		number := call**callers + caller
		due := time.Duration(float64(number) / *rate * float64(time.Second))
		if due >= length {
			return false
		}
		time.Sleep(due - time.Since(began))
		attrs := gridlog.Attrs{MtimeMs: new(uint64(time.Since(origin)))}
		must(writers[caller%len(writers)].SetAttr(ctx, directory[number%*watchers]+"/f", attrs, gridlog.If{}))
		return true
	})
	written := report["calls"].(int64)
	for limit := time.Now().Add(2 * time.Second); seen.Load() < written && time.Now().Before(limit); {
		time.Sleep(10 * time.Millisecond)
	}
	stop()
	all.Wait()
	report["undelivered"] = written - seen.Load()
	if sorted := slices.Sorted(slices.Values(slices.Concat(lags...))); len(sorted) > 0 {
		report["lag_p50"] = sorted[len(sorted)/2].Round(100 * time.Microsecond).String()
		report["lag_p99"] = sorted[len(sorted)*99/100].Round(100 * time.Microsecond).String()
	}
	return report
}
