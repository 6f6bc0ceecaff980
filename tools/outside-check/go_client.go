// Puts the Go library behind a Unix socket, which speaks the JSON lines of `gridlog pipe`. See libraries.py.
//
// Its arguments are the socket, the folder of certificates or "", and the gateways.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"net"
	"os"
	"sync"
	"time"

	"gridlog"
)

type fields = map[string]any

type request struct {
	Op, Path     string
	Size         *uint64
	IfVersion    uint64 `json:"if_version"`
	Token, After uint64
	TtlMs        int64 `json:"ttl_ms"`
	Timeout      float64
}

var shared struct {
	sync.Mutex
	client      *gridlog.Client
	authorities string
}

// client is shared by all connections. The library reads the authorities once, so a change of them takes a new one.
func client() *gridlog.Client {
	shared.Lock()
	defer shared.Unlock()
	certs, config := os.Args[2], gridlog.Config{Gateways: os.Args[3:], Timeout: 5 * time.Second}
	authorities, _ := os.ReadFile(certs + "/ca.pem")
	if shared.client != nil && shared.authorities == string(authorities) {
		return shared.client
	}
	if certs != "" {
		config.TLS = must(gridlog.LoadTLS(certs+"/ca.pem", certs+"/admin.pem"))
	}
	shared.client, shared.authorities = must(gridlog.New(config)), string(authorities)
	return shared.client
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

type caller struct {
	answers *json.Encoder
	lease   *gridlog.Lease
}

func (c *caller) run(q request) (fields, error) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Duration(q.Timeout*float64(time.Second)))
	defer cancel()
	switch q.Op {
	case "create":
		id, err := client().Create(ctx, q.Path, gridlog.Attrs{Size: q.Size})
		return fields{"id": id}, err
	case "set_attr":
		version, err := client().SetAttr(ctx, q.Path, gridlog.Attrs{Size: q.Size}, gridlog.If{Version: q.IfVersion, Token: q.Token})
		return fields{"version": version}, err
	case "delete":
		return fields{}, client().Delete(ctx, q.Path, gridlog.If{})
	case "stat":
		found, err := client().Stat(ctx, q.Path)
		return fields{"id": found.GetId(), "size": found.GetSize(), "version": found.GetVersion()}, err
	case "lease_acquire":
		lease, err := client().Acquire(ctx, q.Path, time.Duration(q.TtlMs)*time.Millisecond)
		if err != nil {
			return nil, err
		}
		c.lease = lease
		return fields{"token": lease.Token}, nil
	case "lease_release":
		return fields{}, c.lease.Release(ctx)
	case "is_held":
		return fields{"held": c.lease.Held()}, nil
	case "watch":
		return nil, c.follow(q.Path, q.After)
	}
	return nil, fmt.Errorf("no such op: %s", q.Op)
}

// follow gives a line for each change. It waits out outages, and ends only with another error.
func (c *caller) follow(path string, after uint64) error {
	for {
		watch := client().Resume(path, after)
		for change, err := range watch.Changes(context.Background()) {
			if err == nil {
				err = c.answers.Encode(fields{"ok": true, "position": change.Position, "path": change.Path})
			}
			if err != nil && !errors.Is(err, gridlog.ErrUnavailable) && !errors.Is(err, gridlog.ErrOverloaded) {
				return err
			}
		}
		after = watch.Position()
	}
}

func serve(connection net.Conn) {
	defer connection.Close()
	requests, c := json.NewDecoder(connection), caller{answers: json.NewEncoder(connection)}
	for {
		var q request
		if requests.Decode(&q) != nil {
			return
		}
		answer, err := c.run(q)
		if err != nil {
			code := gridlog.Code(err.Error())
			errors.As(err, &code)
			answer = fields{"error": string(code), "message": err.Error()}
		}
		answer["ok"] = err == nil
		c.answers.Encode(answer)
	}
}

func main() {
	listener := must(net.Listen("unix", os.Args[1]))
	fmt.Println("ready")
	for {
		go serve(must(listener.Accept()))
	}
}
