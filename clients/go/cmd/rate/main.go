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
	"os/exec"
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
	op       = flag.String("op", "stat", "stat, list, create or watch; or for a stream, append or read")
	gateway  = flag.String("gateway", "127.0.0.1:50051", "")
	volume   = flag.String("volume", "/whole", "")
	callers  = flag.Int("callers", 1, "goroutines that make calls")
	seconds  = flag.Float64("seconds", 2, "")
	records  = flag.Int("records", 1, "of 64 bytes, in each append")
	watchers = flag.Int("watchers", 1, "1 for the whole volume, or 1000 for a directory each")

	ctx       = context.Background()
	directory [directories]string
	record    = []byte(strings.Repeat("r", 64))
)

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func require(isRight bool) {
	if !isRight {
		log.Fatal("an answer was wrong")
	}
}

func main() {
	flag.Parse()
	for number := range directory {
		directory[number] = fmt.Sprintf("%s/%03d", *volume, number)
	}
	files := must(gridlog.New(gridlog.Config{Gateways: []string{*gateway}}))
	defer files.Close()
	length := time.Duration(*seconds * float64(time.Second))
	var report map[string]any
	switch *op {
	case "stat":
		report = repeat(length, func(caller, call int) {
			number := (caller + call*7) % directories
			require(must(files.Stat(ctx, directory[number]+"/f")).Size == uint64(number))
		})
	case "list":
		report = repeat(length, func(int, int) {
			number := 0
			for entry, err := range files.List(ctx, *volume) {
				require(strings.HasSuffix(directory[number], must(entry, err).Name))
				number++
			}
			require(number == directories)
		})
	case "append":
		batch := slices.Repeat([][]byte{record}, *records)
		report = repeat(length, func(int, int) { must(files.Stream("appended").Append(ctx, batch...)) })
	case "read":
		report = repeat(length, func(int, int) {
			page := must(files.Stream("read").Read(ctx, nil))
			require(len(page.Records) == int(page.End) && slices.Equal(page.Records[page.End-1], record))
		})
	case "create":
		process := fmt.Sprintf("/%d-", os.Getpid())
		report = repeat(length, func(caller, call int) {
			path := directory[(caller+call*7)%directories] + process + strconv.Itoa(caller) + "-" + strconv.Itoa(call)
			must(files.Create(ctx, path, gridlog.Attrs{}))
		})
	case "watch":
		report = watch(files, flag.Args())
	default:
		log.Fatal("there is no such -op")
	}
	fmt.Println(string(must(json.Marshal(report))))
}

// repeat has each caller make one call after another, until the time is up.
func repeat(length time.Duration, call func(caller, call int)) map[string]any {
	var all sync.WaitGroup
	var total atomic.Int64
	began := time.Now()
	for caller := range *callers {
		all.Go(func() {
			calls := 0
			for time.Since(began) < length {
				call(caller, calls)
				calls++
			}
			total.Add(int64(calls))
		})
	}
	all.Wait()
	return map[string]any{"calls": total.Load(), "seconds": max(length, time.Since(began)).Seconds()}
}

// watch reports the time from when a write begins until its watcher has it. The command `writer`
// sets each file's time to the first, in microseconds, and prints a report.
func watch(files *gridlog.Client, writer []string) (report map[string]any) {
	var all sync.WaitGroup
	lags, seen := make([][]time.Duration, *watchers), make([]atomic.Int64, *watchers)
	watching, stop := context.WithCancel(ctx)
	for number := range *watchers {
		path := directory[number]
		if *watchers == 1 {
			path = *volume
		}
		watch := must(files.Watch(ctx, path))
		all.Go(func() {
			for change, err := range watch.Changes(watching) {
				if err != nil {
					return
				}
				require(strings.HasPrefix(change.Path, path))
				lags[number] = append(lags[number], time.Since(time.UnixMicro(int64(change.Written.GetMtimeMs()))))
				seen[number].Add(1)
			}
		})
	}
	time.Sleep(time.Second / 2)
	must(0, json.Unmarshal(must(exec.Command(writer[0], writer[1:]...).Output()), &report))
	for limit := time.Now().Add(2 * time.Second); report["undelivered"] != 0.0 && time.Now().Before(limit); {
		time.Sleep(10 * time.Millisecond)
		undelivered := report["calls"].(float64)
		for number := range seen {
			undelivered -= float64(seen[number].Load())
		}
		report["undelivered"] = undelivered
	}
	stop()
	all.Wait()
	if sorted := slices.Sorted(slices.Values(slices.Concat(lags...))); len(sorted) > 0 {
		report["lag_p50"] = sorted[len(sorted)/2].Round(100 * time.Microsecond).String()
		report["lag_p99"] = sorted[len(sorted)*99/100].Round(100 * time.Microsecond).String()
	}
	return report
}
