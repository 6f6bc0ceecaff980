package gridlog_test

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc"

	"gridlog"
)

// Opening a watch of / asks only the first of these.
var twoShards = []string{"--shards", "2", "--replicas", "1"}

// firstError gives the watch no deadline, but does not hang if it is told nothing.
func firstError(t *testing.T, watch *gridlog.Watch) error {
	ctx, cancel := context.WithCancel(t.Context())
	defer time.AfterFunc(2*long, cancel).Stop()
	for _, err := range watch.Changes(ctx) {
		check(t, ctx.Err())
		return err
	}
	return nil
}

func TestAWatcherIsToldThatALaterShardHasDroppedItsChanges(t *testing.T) {
	ctx, c := t.Context(), startWithoutTLS(t, "feed_mib = 1", twoShards...)
	c.run("volume", "move", "acme", "1")
	files := c.clientWith(gridlog.Config{Gateways: c.addresses, Timeout: long})
	watch, deep := must(files.Watch(ctx, "/"))(t), "/acme"
	for range 15 {
		deep += "/" + strings.Repeat("d", 250)
		must(files.Mkdir(ctx, deep, none))(t)
	}
	for i := range 600 {
		must(files.Create(ctx, fmt.Sprintf("%s/%d", deep, i), none))(t)
	}
	fails(t, firstError(t, watch), gridlog.ErrTrimmed)
}

func TestAWatcherIsToldThatALaterShardStaysDown(t *testing.T) {
	c := startWithoutTLS(t, "", twoShards...)
	patient := c.clientWith(gridlog.Config{Gateways: c.addresses, Timeout: long})
	position := must(patient.Watch(t.Context(), "/"))(t).Position()
	var status struct {
		Nodes []struct {
			Pid, Shard int
			Roles      []string
		}
	}
	check(t, json.Unmarshal(c.run("status", "--json"), &status))
	for _, node := range status.Nodes {
		if slices.Contains(node.Roles, "replica") && node.Shard == 1 {
			check(t, syscall.Kill(node.Pid, syscall.SIGKILL))
		}
	}
	files := c.clientWith(gridlog.Config{Gateways: c.addresses, Timeout: 5 * time.Second})
	fails(t, firstError(t, files.Resume("/", position)), gridlog.ErrUnavailable)
}

func TestAStreamLastsWhileItsGatewaySpeaksAndNoLonger(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer time.AfterFunc(2*long, cancel).Stop()
	var streams []string
	c := start(t)
	files := c.client(grpc.WithStreamInterceptor(func(
		ctx context.Context, description *grpc.StreamDesc, conn *grpc.ClientConn,
		method string, open grpc.Streamer, options ...grpc.CallOption,
	) (grpc.ClientStream, error) {
		if _, isOnlyAnOpening := ctx.Deadline(); !isOnlyAnOpening {
			streams = append(streams, conn.Target())
		}
		return open(ctx, description, conn, method, options...)
	}))
	watch := must(files.Watch(ctx, "/acme"))(t)
	time.AfterFunc(6*time.Second, func() { files.Create(ctx, "/acme/late", none) })
	for change, err := range watch.Changes(ctx) {
		if must(change, err)(t).Path == "/acme/later" {
			break
		}
		equal(t, len(streams), 1)
		check(t, c.gateways[slices.Index(c.addresses, streams[0])].Signal(syscall.SIGSTOP))
		c.run("create", "/acme/later")
	}
}

func TestMoreWatchesThanAConnectionCarriesLeaveRoomForOtherCalls(t *testing.T) {
	const count, atOnce = 1100, 50
	c := startWithoutTLS(t, "", "--plain")
	files := c.clientWith(gridlog.Config{Gateways: c.addresses, Timeout: long})
	ctx, cancel := context.WithTimeout(t.Context(), 2*long)
	defer cancel()
	start := must(files.Watch(ctx, "/acme"))(t).Position()
	must(files.Create(ctx, "/acme/first", none))(t)
	seen := make(chan error, 3*count)
	for range count / atOnce {
		for range atOnce {
			go func() {
				for _, err := range files.Resume("/acme", start).Changes(ctx) {
					seen <- err
				}
			}()
		}
		for range atOnce {
			check(t, <-seen)
		}
	}
	must(files.Create(ctx, "/acme/second", none))(t)
	for range count {
		check(t, <-seen)
	}
}
