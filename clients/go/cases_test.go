package gridlog_test

// The tables in clients/cases, which the Python client runs too.

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"

	"gridlog"
)

func table[T any](t *testing.T, name string) (cases map[string]T) {
	check(t, json.Unmarshal(must(os.ReadFile("../cases/"+name))(t), &cases))
	return cases
}

func scriptedGateways(t *testing.T, scripts []byte) []string {
	command := exec.Command("../../target/client-tools/bin/python", "../cases/gateway.py", string(scripts))
	command.Stderr = t.Output()
	input, output := must(command.StdinPipe())(t), must(command.StdoutPipe())(t)
	check(t, command.Start())
	t.Cleanup(func() {
		input.Close()
		command.Wait()
	})
	return strings.Fields(must(bufio.NewReader(output).ReadString('\n'))(t))
}

type player struct {
	other *gridlog.Client
	lease *gridlog.Lease
	begun chan string
}

func outcomeOf(err error) string {
	if code, ok := errors.AsType[gridlog.Code](err); ok {
		return string(code)
	} else if err != nil {
		return err.Error()
	}
	return "ok"
}

func (p *player) play(ctx context.Context, files *gridlog.Client, words []string) string {
	seconds, _ := time.ParseDuration(words[len(words)-1] + "s")
	var err error
	switch words[0] {
	case "other":
		return p.play(ctx, p.other, words[1:])
	case "begin":
		go func() { p.begun <- p.play(ctx, files, words[1:]) }()
	case "end":
		return <-p.begun
	case "count":
		found, err := files.Stat(ctx, words[1])
		if err != nil {
			return outcomeOf(err)
		}
		return fmt.Sprint(found.Size)
	case "acquire":
		p.lease, err = files.Acquire(ctx, words[1], seconds)
	case "sleep":
		time.Sleep(seconds)
	case "import":
		_, err = files.Import(ctx, words[1], nil)
	case "held":
		return fmt.Sprint(p.lease.Held())
	case "release":
		err = p.lease.Release(ctx)
	case "settle":
		err = files.Settle(ctx)
	case "stat":
		_, err = files.Stat(ctx, words[1])
	case "mkdir":
		_, err = files.Mkdir(ctx, words[1], none)
	case "create":
		_, err = files.Create(ctx, words[1], none)
	case "rename":
		err = files.Rename(ctx, words[1], words[2], gridlog.RenameOptions{})
	case "delete_all":
		err = files.DeleteAll(ctx, words[1], always)
	case "break_all":
		err = files.DeleteAll(ctx, words[1], gridlog.If{BreakLeases: true})
	case "set_trash":
		err = files.SetTrash(ctx, words[1], seconds)
	case "stop_collecting":
		err = files.StopCollecting(ctx, words[1])
	case "abandon_collecting":
		err = files.AbandonCollecting(ctx, words[1])
	default:
		return "no such step"
	}
	return outcomeOf(err)
}

func TestCalls(t *testing.T) {
	type callCase struct {
		Gateways json.RawMessage
		Steps    []string
		Timeout  int
	}
	for name, it := range table[callCase](t, "calls.json") {
		t.Run(name, func(t *testing.T) {
			c := &cluster{t: t}
			if it.Gateways == nil {
				c = startWithoutTLS(t, "", "--plain")
			} else {
				c.addresses = scriptedGateways(t, it.Gateways)
			}
			config := gridlog.Config{Gateways: c.addresses, Timeout: cmp.Or(time.Duration(it.Timeout)*time.Second, long)}
			files, p := c.clientWith(config), &player{other: c.clientWith(config), begun: make(chan string, 1)}
			for _, step := range it.Steps {
				call, wanted, _ := strings.Cut(step, " -> ")
				if got := p.play(t.Context(), files, strings.Fields(call)); got != cmp.Or(wanted, "ok") {
					t.Fatalf("%s: got %s", step, got)
				}
			}
		})
	}
}

func TestRevocations(t *testing.T) {
	path := filepath.Join(t.TempDir(), "ca.pem")
	encodings := []encoding.Encoding{
		unicode.UTF8, unicode.UTF8BOM,
		unicode.UTF16(unicode.LittleEndian, unicode.UseBOM), unicode.UTF16(unicode.BigEndian, unicode.UseBOM),
	}
	type outcome struct {
		Names   []string
		Refusal string
	}
	for text, wanted := range table[outcome](t, "revocations.json") {
		for _, end := range []string{"\n", "\r\n", "\r"} {
			for _, it := range encodings {
				saved := must(it.NewEncoder().String(strings.ReplaceAll(text, "\n", end)))(t)
				check(t, os.WriteFile(path, []byte(saved), 0o600))
				names := slices.Compact(slices.Sorted(slices.Values(must(gridlog.RevokedIn(path))(t))))
				equal(t, strings.Join(names, "\n"), strings.Join(wanted.Names, "\n"))
				line, words, isRefused := strings.Cut(wanted.Refusal, ": ")
				if !isRefused {
					check(t, gridlog.CheckLinesIn(path))
				} else if _, err := gridlog.LoadTLS(path, path); err == nil || !strings.Contains(err.Error(), line+" ") || !strings.Contains(err.Error(), words) {
					t.Errorf("%q gave %v", text, err)
				}
			}
		}
	}
}
