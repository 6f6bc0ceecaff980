package gridlog_test

import (
	"bufio"
	"cmp"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc"

	"gridlog"
)

// long is how long a test waits for something that must happen.
const long = time.Minute

var program = cmp.Or(os.Getenv("GRIDLOG"), "../../target/debug/gridlog")

// A cluster is real processes with TLS and two gateways. Its client may use only /acme.
type cluster struct {
	t         *testing.T
	dir       string
	gateways  []*os.Process
	addresses []string
}

func start(t *testing.T) *cluster {
	c := startMachine(t, "metadata")
	c.run("mkdir", "/acme")
	return c
}

func startMachine(t *testing.T, machine string) *cluster {
	c := &cluster{t: t, dir: t.TempDir()}
	c.spawn("up", "--tls", "--dir", c.dir, "--machine", machine)
	c.run("certs", "gateway")
	c.run("certs", "client", "shop", "--volume", "acme")
	for range 2 {
		process, address := c.spawn("gateway", "--listen", "127.0.0.1:0")
		c.gateways, c.addresses = append(c.gateways, process), append(c.addresses, address)
	}
	return c
}

// startWithoutTLS gives it one gateway, on a host where no other socket will take its port.
func startWithoutTLS(t *testing.T, settings string, layout ...string) *cluster {
	c := &cluster{t: t, dir: t.TempDir()}
	up, _ := c.spawn(append([]string{"up", "--dir", c.dir, "--lanes", "1"}, layout...)...)
	if settings != "" {
		check(t, up.Signal(syscall.SIGTERM))
		must(up.Wait())(t)
		before, after, _ := strings.Cut(c.config(), "\n[settings]\n")
		edited := before + "\n[settings]\n" + settings + "\n" + after
		check(t, os.WriteFile(filepath.Join(c.dir, "cluster.toml"), []byte(edited), 0o600))
		c.spawn("up", "--dir", c.dir)
	}
	c.run("mkdir", "/acme")
	process, address := c.spawn("gateway", "--listen", "127.0.77.1:0")
	c.gateways, c.addresses = []*os.Process{process}, []string{address}
	return c
}

func (c *cluster) config() string {
	return string(must(os.ReadFile(filepath.Join(c.dir, "cluster.toml")))(c.t))
}

func (c *cluster) client(options ...grpc.DialOption) *gridlog.Client {
	return c.clientAs("shop", options...)
}

func (c *cluster) clientAs(holder string, options ...grpc.DialOption) *gridlog.Client {
	certs := filepath.Join(c.dir, "certs")
	security := must(gridlog.LoadTLS(filepath.Join(certs, "ca.pem"), filepath.Join(certs, holder+".pem")))(c.t)
	return c.clientWith(gridlog.Config{Gateways: c.addresses, TLS: security, Timeout: long, DialOptions: options})
}

func (c *cluster) clientWith(config gridlog.Config) *gridlog.Client {
	client := must(gridlog.New(config))(c.t)
	c.t.Cleanup(func() { client.Close() })
	return client
}

func (c *cluster) command(args ...string) *exec.Cmd {
	command := exec.Command(program, args...)
	command.Env = append(os.Environ(), "GRIDLOG_CONFIG="+filepath.Join(c.dir, "cluster.toml"))
	command.Stderr = c.t.Output()
	return command
}

func (c *cluster) run(args ...string) []byte {
	return must(c.command(args...).Output())(c.t)
}

// spawn returns what follows `ready` on the first line of output.
func (c *cluster) spawn(args ...string) (*os.Process, string) {
	command := c.command(args...)
	// With a lifeline, it exits when this process does, however that happens.
	command.Env = append(command.Env, "GRIDLOG_LIFELINE=1")
	must(command.StdinPipe())(c.t)
	output := must(command.StdoutPipe())(c.t)
	check(c.t, command.Start())
	c.t.Cleanup(func() {
		command.Process.Signal(syscall.SIGCONT)
		command.Process.Signal(syscall.SIGTERM)
		command.Wait()
	})
	line := must(bufio.NewReader(output).ReadString('\n'))(c.t)
	return command.Process, strings.TrimSpace(strings.TrimPrefix(line, "ready"))
}

func (c *cluster) killLeader() {
	eventually(c.t, func() bool {
		var status struct {
			Nodes []struct {
				Pid     int
				Leading bool
			}
		}
		check(c.t, json.Unmarshal(c.run("status", "--json"), &status))
		for _, node := range status.Nodes {
			if node.Leading {
				return syscall.Kill(node.Pid, syscall.SIGKILL) == nil
			}
		}
		return false
	})
}

func eventually(t *testing.T, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(long); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("it never happened")
		}
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func must[T any](value T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		t.Helper()
		check(t, err)
		return value
	}
}

func equal[T comparable](t *testing.T, got, want T) {
	t.Helper()
	if got != want {
		t.Fatalf("got %v, want %v", got, want)
	}
}
