package gridlog_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/stats"

	"gridlog"
	"gridlog/pb"
)

// A wire counts the calls that a client has sent on shared streams.
type wire struct{ shared atomic.Int64 }

func (w *wire) HandleRPC(_ context.Context, event stats.RPCStats) {
	if sent, ok := event.(*stats.OutPayload); ok {
		if requests, ok := sent.Payload.(*pb.Requests); ok {
			w.shared.Add(int64(len(requests.Calls)))
		}
	}
}

func (*wire) TagRPC(ctx context.Context, _ *stats.RPCTagInfo) context.Context   { return ctx }
func (*wire) TagConn(ctx context.Context, _ *stats.ConnTagInfo) context.Context { return ctx }
func (*wire) HandleConn(context.Context, stats.ConnStats)                       {}

// sharingClient returns a client that has a stream open.
func (c *cluster) sharingClient(options ...grpc.DialOption) (*gridlog.Client, *wire) {
	w := new(wire)
	files := c.client(append(options, grpc.WithStatsHandler(w))...)
	eventually(c.t, func() bool {
		fails(c.t, failure(files.Stat(c.t.Context(), "/acme/absent")), gridlog.ErrNotFound)
		return w.shared.Load() > 0
	})
	return files, w
}

func TestSharedWritesRunOnceWhileAnswersAreLostRangesMoveAndGatewaysEnd(t *testing.T) {
	const writers = 100
	var answers, anchored, count atomic.Int64
	ctx, c := t.Context(), start(t)
	third, address := c.spawn("gateway", "--listen", "127.0.0.1:0")
	c.gateways, c.addresses = append(c.gateways, third), append(c.addresses, address)
	files, w := c.sharingClient(losingAnswers(func(q *pb.SetAttrRequest) bool {
		if q.Identity.Seq%(1<<17) != 0 {
			anchored.Add(1)
		}
		return answers.Add(1)%4 == 0
	}))
	var all sync.WaitGroup
	var stop atomic.Bool
	defer func() { stop.Store(true); all.Wait() }()
	for writer := range writers {
		all.Go(func() {
			path := fmt.Sprintf("/acme/%02d", writer)
			version, err := files.Create(ctx, path, none)
			// A second run would fail its guard, and so would a write after another's answer.
			for err == nil && !stop.Load() {
				version, err = files.SetAttr(ctx, path, none, gridlog.If{Version: version})
				count.Add(1)
			}
			if err != nil {
				t.Error(err)
			}
		})
	}
	for _, fault := range []func(){
		func() { c.run("split", "/acme", "--at", "20") },
		func() { c.run("split", "/acme", "--at", "40") },
		func() { check(t, c.gateways[0].Kill()); c.run("split", "/acme", "--at", "60") },
		func() { check(t, c.gateways[1].Signal(syscall.SIGTERM)); c.run("split", "/acme", "--at", "80") },
		c.killLeader,
	} {
		fault()
		before := anchored.Load()
		eventually(t, func() bool { return anchored.Load() > before+10*writers || t.Failed() })
	}
	equal(t, w.shared.Load() > count.Load()/2, true)
}

func TestAWriteOnAStreamThatBreaksIsInDoubt(t *testing.T) {
	c := start(t)
	c.addresses = c.addresses[:1]
	files, w := c.sharingClient()
	must(files.Create(t.Context(), file, none))(t)
	check(t, c.gateways[0].Signal(syscall.SIGSTOP))
	must(syscall.Wait4(c.gateways[0].Pid, nil, syscall.WUNTRACED, nil))(t)
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	before, outcome := w.shared.Load(), make(chan error)
	go func() { outcome <- files.Delete(ctx, file, always) }()
	eventually(t, func() bool { return w.shared.Load() > before })
	check(t, c.gateways[0].Kill())
	// Long enough for later attempts to be refused, which must not clear the doubt.
	time.AfterFunc(300*time.Millisecond, giveUp)
	equal(t, errors.Is(<-outcome, gridlog.ErrUnknown), true)
}

func TestSharedCallsWithoutADeadlineLeaveAFrozenGateway(t *testing.T) {
	c := start(t)
	files, _ := c.sharingClient()
	check(t, c.gateways[0].Signal(syscall.SIGSTOP))
	must(syscall.Wait4(c.gateways[0].Pid, nil, syscall.WUNTRACED, nil))(t)
	var all sync.WaitGroup
	for number := range 100 {
		all.Go(func() {
			if _, err := files.Create(context.Background(), fmt.Sprint("/acme/", number), none); err != nil {
				t.Error(err)
			}
		})
	}
	all.Wait()
	check(t, c.gateways[0].Kill())
}
