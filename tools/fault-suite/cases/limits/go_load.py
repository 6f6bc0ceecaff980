"""Open-loop Go clients, which record every call."""

import collections
import subprocess
import tempfile

from harness.case import need

# Its arguments are the gateway, the seconds, the directory, a name, the creates, stats and deletes a second, and
# perhaps the files of an authority and of a key. The deletes are of the names that `name(n, "old")` gives.
TRAFFIC = r"""
package main

import ("context"; "errors"; "fmt"; "os"; "strconv"; "sync"; "time"; "gridlog")

func main() {
	number := func(at int) int { n, _ := strconv.Atoi(os.Args[at]); return n }
	config := gridlog.Config{Gateways: []string{os.Args[1]}}
	if len(os.Args) > 8 { config.TLS, _ = gridlog.LoadTLS(os.Args[8], os.Args[9]) }
	files, err := gridlog.New(config)
	if err != nil { panic(err) }
	var all sync.WaitGroup
	began, ctx := time.Now(), context.Background()
	paced := func(kind string, rate int, call func(string) error) {
		for n := range rate * number(2) {
			time.Sleep(time.Until(began.Add(time.Duration(n) * time.Second / time.Duration(rate))))
			all.Go(func() {
				name, start, outcome := fmt.Sprintf("%08x-%s", uint32(n)*2654435761, os.Args[4]), time.Now(), "ok"
				err := call(name)
				if gridlog.MayHaveHappened(err) { outcome = "unknown" } else if err != nil { outcome = "failed" }
				if errors.Is(err, gridlog.ErrQuotaExceeded) { outcome, err = "quota", nil }
				fmt.Printf("%s %s %f %f %s %.90q\n", kind, name, start.Sub(began).Seconds(),
					time.Since(start).Seconds(), outcome, fmt.Sprint(err))
			})
		}
	}
	all.Go(func() { paced("create", number(5), func(name string) error {
		_, err := files.Create(ctx, os.Args[3]+"/"+name, gridlog.Attrs{})
		return err
	}) })
	all.Go(func() { paced("stat", number(6), func(string) error {
		_, err := files.Stat(ctx, os.Args[3])
		return err
	}) })
	all.Go(func() { paced("delete", number(7), func(name string) error {
		return files.Delete(ctx, os.Args[3]+"/"+name, gridlog.If{})
	}) })
	all.Wait()
}
"""
Call = collections.namedtuple("Call", "kind name start took outcome error")


def name(number, suffix):
    return f"{number * 2654435761 % 2**32:08x}-{suffix}"


def show(seconds, *groups, step=2):
    """Prints the outcomes and the slowest call of each group, by the second in which the calls began."""
    rows = collections.defaultdict(lambda: [[] for _ in groups])
    for column, calls in enumerate(groups):
        for it in calls:
            rows[it.start // step * step][column].append(it)
    for second in range(0, seconds, step):
        counts = [dict(collections.Counter(it.outcome for it in row)) for row in rows[second]]
        print(second, *(f"{it} {max((c.took for c in row), default=0):.2f} s" for it, row in zip(counts, rows[second])))


class Program:
    def __init__(self, cluster, program, *words):
        self.output = tempfile.TemporaryFile("w+")
        self.process = cluster.spawn(*words, program=program, stdout=self.output, stderr=subprocess.STDOUT)

    def calls(self):
        need(self.process.wait(60) == 0, "a client failed")
        self.output.seek(0)
        rows = (line.split(maxsplit=5) for line in self.output)
        return [Call(kind, name, float(start), float(took), *rest) for kind, name, start, took, *rest in rows]
