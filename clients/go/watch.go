package gridlog

import (
	"context"
	"iter"
	"math/rand/v2"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"gridlog/pb"
)

// A gateway speaks at least every two seconds, so one that is silent for this long is frozen.
const longestSilence = 5 * time.Second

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
//
// If ctx has no deadline, it ends once it has been failing for the client's timeout.
func (w *Watch) Changes(ctx context.Context) iter.Seq2[*pb.Change, error] {
	return func(yield func(*pb.Change, error) bool) {
		// When a stream first failed, since the cluster last answered one.
		var failingSince time.Time
		for pause := shortestPause; ; pause = min(2*pause, longestPause) {
			// This finds a gateway that works. It asks only a part of the cluster, so a stream can
			// fail where this succeeds.
			after := w.position
			request := &pb.WatchRequest{Path: w.path, After: &after}
			if _, err := read(ctx, w.client, firstResponse, request); err != nil {
				yield(nil, err)
				return
			}
			turn := w.client.turn.Load()
			wasAnswered, code, why := w.follow(ctx, w.client.gateway(turn), request, yield)
			if why == nil {
				return
			}
			if wasAnswered || failingSince.IsZero() {
				failingSince, pause = time.Now(), shortestPause
			}
			_, hasDeadline := ctx.Deadline()
			if !code.isPassing() || !hasDeadline && time.Since(failingSince) >= w.client.timeout {
				if code == ErrUnknown {
					code = ErrUnavailable
				}
				yield(nil, code.because(why))
				return
			}
			if ctx.Err() == nil {
				w.client.moveOn(turn)
			}
			sleep(ctx, pause/2+rand.N(pause/2))
		}
	}
}

// follow reads one stream for as long as its gateway speaks. It returns whether the cluster has
// answered any of its rounds, and why it ended, which is nil if the caller wants no more.
func (w *Watch) follow(
	ctx context.Context, g *gateway, request *pb.WatchRequest, yield func(*pb.Change, error) bool,
) (wasAnswered bool, code Code, why error) {
	callers := ctx
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(longestSilence, cancel)
	defer silence.Stop()
	l, err := g.borrowForWatch()
	if err != nil {
		return false, ErrUnavailable, err
	}
	defer g.giveBack(l)
	stream, err := pb.NewNamespaceClient(l).Watch(ctx, request)
	var trailer metadata.MD
	for isFirst := true; err == nil; isFirst = false {
		var response *pb.WatchResponse
		if response, err = stream.Recv(); err != nil {
			trailer = stream.Trailer()
		}
		if isFirst {
			header, _ := stream.Header()
			if why := g.examine(header, trailer, err); why != nil {
				return false, ErrOtherCluster, why
			}
		}
		if err != nil {
			break
		}
		silence.Stop()
		wasAnswered = wasAnswered || !isFirst && !response.Waiting
		for _, change := range response.Changes {
			if w.position = change.Position; !yield(change, nil) {
				return wasAnswered, "", nil
			}
		}
		w.position = response.Position
		silence.Reset(longestSilence)
	}
	if code, why = g.verdict(l, trailer, err, true); code == ErrUnknown && callers.Err() == nil {
		g.retire(l)
	}
	return wasAnswered, code, why
}

func firstResponse(
	gateway pb.NamespaceClient, ctx context.Context, request *pb.WatchRequest, options ...grpc.CallOption,
) (*pb.WatchResponse, error) {
	stream, err := gateway.Watch(ctx, request)
	if err != nil {
		return nil, err
	}
	response, err := stream.Recv()
	// gRPC would fill these in only when the stream ends.
	for _, option := range options {
		switch option := option.(type) {
		case grpc.HeaderCallOption:
			*option.HeaderAddr, _ = stream.Header()
		case grpc.TrailerCallOption:
			if err != nil {
				*option.TrailerAddr = stream.Trailer()
			}
		}
	}
	return response, err
}
