package gridlog_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"gridlog"
	"gridlog/pb"
)

func TestAStreamAnswersOrFailsWithTypedErrors(t *testing.T) {
	ctx, client := t.Context(), startMachine(t, "stream").client()
	stream := client.Stream("acme/orders")
	fails(t, failure(stream.Read(ctx, nil)), gridlog.ErrNotFound)
	equal(t, must(stream.Append(ctx, []byte("a"), nil, []byte("c")))(t), 0)
	equal(t, must(stream.AppendAt(ctx, 3, []byte("d")))(t), 3)
	fails(t, failure(stream.AppendAt(ctx, 3, nil)), gridlog.ErrEndMismatch)
	equal(t, must(stream.Trim(ctx, 1))(t).First, 1)
	page := must(stream.Read(ctx, nil))(t)
	equal(t, fmt.Sprintf("%d %q %d", page.First, page.Records, page.End), `1 ["" "c" "d"] 4`)
	fails(t, failure(stream.Read(ctx, proto.Uint64(0))), gridlog.ErrTrimmed)
	fails(t, failure(stream.Read(ctx, proto.Uint64(5))), gridlog.ErrBeyondEnd)
	fails(t, failure(stream.Append(ctx, make([]byte, 256<<10))), gridlog.ErrTooLarge)
	fails(t, failure(stream.Append(ctx, make([]byte, 2<<20))), gridlog.ErrTooLarge)
	must(stream.Retain(ctx, 5, false))(t)
	fails(t, failure(stream.Append(ctx, nil)), gridlog.ErrFull)
	equal(t, must(stream.Info(ctx))(t).Bytes, 5)
	fails(t, failure(client.Stream("rival/orders").Info(ctx)), gridlog.ErrDenied)

	equal(t, must(client.Streams(ctx, "acme"))(t)["acme/orders"].GetEnd(), 4)
	fails(t, failure(client.Streams(ctx, "")), gridlog.ErrDenied)
	fails(t, stream.Delete(ctx, proto.Uint64(3)), gridlog.ErrEndMismatch)
	check(t, stream.Delete(ctx, nil))
	fails(t, failure(stream.Info(ctx)), gridlog.ErrNotFound)
	equal(t, must(stream.Append(ctx, []byte("longer than its old retention")))(t), 4)
}

func TestEveryAppendIsFollowedOnceAtItsPositionThoughAnswersAreLostAndProcessesDie(t *testing.T) {
	const writers, each = 8, 100
	var answers atomic.Uint64
	losing := grpc.WithUnaryInterceptor(func(
		ctx context.Context, method string, request, answer any,
		conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
	) error {
		err := invoke(ctx, method, request, answer, conn, options...)
		if _, ok := request.(*pb.AppendRequest); ok && err == nil && answers.Add(1)%10 == 0 {
			return status.Error(codes.Unavailable, "the connection broke")
		}
		return err
	})
	ctx, c := t.Context(), startMachine(t, "stream")
	stream := c.client(losing).Stream("acme/orders")
	var (
		all      sync.WaitGroup
		appended sync.Map
	)
	defer all.Wait()
	for writer := range writers {
		all.Go(func() {
			for number := range each {
				record := fmt.Sprint(writer, number)
				position, err := stream.Append(ctx, []byte(record))
				if err != nil {
					t.Error(err)
					return
				}
				appended.Store(position, record)
			}
		})
	}
	var followed []string
	faults := []func(){c.killLeader, func() { check(t, c.gateways[0].Kill()) }}
	for page, err := range stream.Follow(ctx, nil) {
		equal(t, must(page, err)(t).First, uint64(len(followed)))
		for _, record := range page.Records {
			followed = append(followed, string(record))
		}
		if len(faults) > 0 && len(followed) >= (3-len(faults))*each {
			faults[0]()
			faults = faults[1:]
		}
		if len(followed) >= writers*each {
			break
		}
	}
	all.Wait()
	equal(t, must(stream.Info(ctx))(t).End, writers*each)
	for position, record := range followed {
		given, _ := appended.Load(uint64(position))
		equal(t, given, any(record))
	}
}
