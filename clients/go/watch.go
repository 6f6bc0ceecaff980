package gridlog

import (
	"context"
	"iter"
	"time"

	"google.golang.org/grpc"

	"gridlog/pb"
)

// A stream is opened afresh this often, which is how a frozen gateway is found out.
const streamLife = 5 * time.Second

// A Watch follows the changes at or below one path. It is for one goroutine at a time.
type Watch struct {
	client   *Client
	path     string
	position uint64
}

// Watch begins now: it sees every write that begins after it has returned.
func (c *Client) Watch(ctx context.Context, path string) (*Watch, error) {
	start, err := read(ctx, c, firstResponse, &pb.WatchRequest{Path: path})
	if err != nil {
		return nil, err
	}
	return c.Resume(path, start.Position), nil
}

// Resume continues after a [Watch.Position], from any process.
func (c *Client) Resume(path string, after uint64) *Watch {
	return &Watch{client: c, path: path, position: after}
}

// Position is past every change that has been yielded, and before all others.
func (w *Watch) Position() uint64 { return w.position }

// Changes yields each change once, in log order, and ends after an error. Unless that is
// [ErrTrimmed], nothing is lost, and it may be called again.
func (w *Watch) Changes(ctx context.Context) iter.Seq2[*pb.Change, error] {
	return func(yield func(*pb.Change, error) bool) {
		for {
			// This finds a gateway that works, or the reason why the last stream ended.
			after := w.position
			request := &pb.WatchRequest{Path: w.path, After: &after}
			if _, err := read(ctx, w.client, firstResponse, request); err != nil {
				yield(nil, err)
				return
			}
			if !w.follow(ctx, request, yield) {
				return
			}
			sleep(ctx, shortestPause)
		}
	}
}

// follow reads one stream, and returns whether the caller wants more.
func (w *Watch) follow(ctx context.Context, request *pb.WatchRequest, yield func(*pb.Change, error) bool) bool {
	ctx, cancel := context.WithTimeout(ctx, streamLife)
	defer cancel()
	stream, err := pb.NewNamespaceClient(w.client.gateway(w.client.turn.Load()).conn).Watch(ctx, request)
	if err != nil {
		return true
	}
	for {
		response, err := stream.Recv()
		if err != nil {
			return true
		}
		for _, change := range response.Changes {
			if w.position = change.Position; !yield(change, nil) {
				return false
			}
		}
		w.position = response.Position
	}
}

func firstResponse(
	gateway pb.NamespaceClient, ctx context.Context, request *pb.WatchRequest, options ...grpc.CallOption,
) (*pb.WatchResponse, error) {
	stream, err := gateway.Watch(ctx, request, options...)
	if err != nil {
		return nil, err
	}
	return stream.Recv()
}
