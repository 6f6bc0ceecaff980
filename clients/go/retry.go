package gridlog

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	health "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"gridlog/pb"
)

const (
	// An attempt gets this long at first, and twice as long after each that used it up.
	firstPatience = time.Second
	shortestPause = 10 * time.Millisecond
	longestPause  = time.Second
)

type gateway struct {
	conn *grpc.ClientConn
	// A write to a dead gateway would be in doubt, so one that has failed is checked first.
	answering atomic.Bool
}

// rpc is a method of [pb.NamespaceClient], as a method expression.
type rpc[Q, A any] func(pb.NamespaceClient, context.Context, Q, ...grpc.CallOption) (A, error)

// attempt makes one call. On failure, the Code is what is known of this attempt alone.
func attempt[Q, A any](ctx context.Context, g *gateway, method rpc[Q, A], request Q) (A, Code, error) {
	var none A
	if code, why := g.check(ctx); why != nil {
		return none, code, why
	}
	ctx, wasSent := trackSending(ctx)
	var trailer metadata.MD
	answer, err := method(pb.NewNamespaceClient(g.conn), ctx, request, grpc.Trailer(&trailer))
	if err == nil {
		return answer, "", nil
	}
	code, why := g.verdict(trailer, err, wasSent.Load())
	return none, code, why
}

func (g *gateway) verdict(trailer metadata.MD, err error, wasSent bool) (Code, error) {
	failure := status.Convert(err)
	if names := trailer.Get("gridlog-error"); len(names) == 1 {
		return Code(names[0]), errors.New(strings.TrimPrefix(failure.Message(), names[0]+": "))
	}
	if !wasSent {
		return g.notSent(err)
	}
	// A gateway says this of a request that is too large to read, and nothing else does.
	if failure.Code() == codes.OutOfRange {
		return ErrInvalid, err
	}
	return ErrUnknown, fmt.Errorf("%s: %w", g.conn.Target(), err)
}

// check asks a gateway that has failed whether it serves again.
func (g *gateway) check(ctx context.Context) (Code, error) {
	if g.answering.Load() {
		return "", nil
	}
	ctx, wasSent := trackSending(ctx)
	report, err := health.NewHealthClient(g.conn).Check(ctx, &health.HealthCheckRequest{})
	switch {
	case err != nil && !wasSent.Load():
		return g.notSent(err)
	case err != nil:
		return ErrUnavailable, fmt.Errorf("%s: %w", g.conn.Target(), err)
	case report.Status != health.HealthCheckResponse_SERVING:
		return ErrUnavailable, fmt.Errorf("%s is stopping, or cut off from the cluster", g.conn.Target())
	}
	g.answering.Store(true)
	return "", nil
}

// moveOn leaves the gateway of that turn, unless another call has already.
func (c *Client) moveOn(turn uint64) {
	c.gateway(turn).answering.Store(false)
	c.turn.CompareAndSwap(turn, turn+1)
}

func (c *Client) gateway(turn uint64) *gateway {
	return c.gateways[turn%uint64(len(c.gateways))]
}

func (c *Client) bounded(ctx context.Context) (context.Context, context.CancelFunc) {
	if _, ok := ctx.Deadline(); ok {
		return ctx, func() {}
	}
	return context.WithTimeout(ctx, c.timeout)
}

// retry sends the same request until it has an answer or ctx ends.
func retry[Q, A any](ctx context.Context, c *Client, method rpc[Q, A], request Q, isWrite bool) (A, error) {
	patience, inDoubt := firstPatience, false
	for pause := shortestPause; ; pause = min(2*pause, longestPause) {
		turn, began := c.turn.Load(), time.Now()
		limited, cancel := context.WithTimeout(ctx, patience)
		answer, code, why := attempt(limited, c.gateway(turn), method, request)
		cancel()
		switch {
		case code == "":
			return answer, nil
		case code == ErrDenied, errors.As(why, new(localError)):
			// Another attempt would fail in the same way.
		case code == ErrOverloaded, code == ErrUnavailable, code == ErrUnknown:
			inDoubt = inDoubt || (isWrite && code == ErrUnknown)
			c.moveOn(turn)
			if time.Since(began) > patience/2 {
				patience = min(2*patience, time.Minute)
			}
			if sleep(ctx, pause/2+rand.N(pause/2)) {
				continue
			}
		default:
			// The service's own answer, which is the same for every attempt.
			return answer, code.because(why)
		}
		// A refusal speaks only for its own attempt.
		if inDoubt {
			code = ErrUnknown
		} else if code == ErrUnknown {
			code = ErrUnavailable
		}
		if ctx.Err() != nil {
			return answer, fmt.Errorf("%w (%w)", code.because(why), ctx.Err())
		}
		return answer, code.because(why)
	}
}

// sleep returns false if ctx ends first.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}

func read[Q proto.Message, A any](ctx context.Context, c *Client, method rpc[Q, A], request Q) (answer A, err error) {
	if err := checkSendable(ctx, request); err != nil {
		return answer, err
	}
	ctx, cancel := c.bounded(ctx)
	defer cancel()
	return retry(ctx, c, method, request, false)
}

// write gives the request an identity, by way of its field, and keeps that for every attempt.
func write[Q proto.Message, A any](ctx context.Context, c *Client, method rpc[Q, A], request Q, field **pb.Identity) (answer A, err error) {
	if err := checkSendable(ctx, request); err != nil {
		return answer, err
	}
	ctx, cancel := c.bounded(ctx)
	defer cancel()
	s, seq, err := c.number(ctx)
	if err != nil {
		return answer, err
	}
	began := time.Now()
	numbered := func(stub pb.NamespaceClient, ctx context.Context, request Q, options ...grpc.CallOption) (A, error) {
		*field = c.sessions.identity(s, seq)
		return method(stub, ctx, request, options...)
	}
	answer, err = retry(ctx, c, numbered, request, true)
	c.sessions.finish(s, seq, began, err)
	return answer, err
}
