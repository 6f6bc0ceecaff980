package gridlog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"gridlog/pb"
)

const (
	// An attempt gets this long at first, and twice as long after each that used it up.
	firstPatience   = time.Second
	longestPatience = time.Minute
	shortestPause   = 10 * time.Millisecond
	longestPause    = time.Second
)

var errNoGateway = errors.New("no gateway of this cluster could serve")

// moveOn leaves the gateway of that turn, unless another call has already.
func (c *Client) moveOn(turn uint64) (hasMoved bool) {
	c.gateway(turn).answering.Store(false)
	return c.turn.CompareAndSwap(turn, turn+1)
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

// deadlineOf is that of bounded, without the cost of a context.
func (c *Client) deadlineOf(ctx context.Context) time.Time {
	if deadline, ok := ctx.Deadline(); ok {
		return deadline
	}
	return time.Now().Add(c.timeout)
}

// A policy says how a request is retried. A read needs only the deadline.
type policy struct {
	deadline time.Time
	isWrite  bool
	// A large import may wait for seconds at a batcher, so each attempt gets all the time that is left.
	isImport bool
	// afterRefusal, if set, is called before another attempt if all so far certainly had no effect.
	afterRefusal func() error
}

// isPassing reports whether another gateway, or another moment, may do better.
func (c Code) isPassing() bool {
	return c == ErrOverloaded || c == ErrUnavailable || c == ErrUnknown || c == ErrOtherCluster
}

// retry sends the same request until it has an answer, the deadline passes or ctx ends.
func retry[Q, A any](ctx context.Context, c *Client, method rpc[Q, A], request Q, p policy) (A, error) {
	patience, inDoubt, refusals := firstPatience, false, c.cluster.refusals.Load()
	// The latest failures at a gateway of another cluster, and at any other address.
	var atOtherCluster error
	ownCode, ownWhy := ErrUnavailable, errNoGateway
	for pause := shortestPause; ; pause = min(2*pause, longestPause) {
		turn, began := c.turn.Load(), time.Now()
		answer, code, why := attemptBy(ctx, began.Add(min(patience, p.deadline.Sub(began))), c, turn, method, request, p)
		switch {
		case code == "":
			return answer, nil
		case code == ErrDenied, code == ErrInvalid, errors.As(why, new(localError)):
			// Another attempt would fail in the same way, perhaps before it reached the stored answers.
		case code.isPassing():
			inDoubt = inDoubt || (p.isWrite && code == ErrUnknown)
			if code == ErrOtherCluster {
				atOtherCluster = why
			} else {
				ownCode, ownWhy = code, why
			}
			if c.moveOn(turn) && len(c.gateways) > 2 && time.Since(began) >= firstPatience {
				go c.passOverSilent(turn)
			}
			if time.Since(began) > patience/2 {
				patience = min(2*patience, longestPatience)
				if read, isRead := any(request).(*pb.ReadRequest); isRead {
					// A page always has its first record, so only time can get a large one over a thin link.
					if read.MaxBytes = max(read.MaxBytes/8, smallestPageBytes); read.MaxBytes == smallestPageBytes {
						patience = longestPatience
					}
				}
			}
			if sleep(ctx, min(pause/2+rand.N(pause/2), time.Until(p.deadline))) && time.Now().Before(p.deadline) {
				if p.afterRefusal != nil && !inDoubt {
					if err := p.afterRefusal(); err != nil {
						return answer, err
					}
				}
				continue
			}
			// Another cluster is to blame only if no gateway of this one has spoken meanwhile.
			code, why = ownCode, ownWhy
			if atOtherCluster != nil && c.cluster.refusals.Load() == refusals {
				code, why = ErrOtherCluster, atOtherCluster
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
		if ctx.Err() != nil || !time.Now().Before(p.deadline) {
			return answer, fmt.Errorf("%w (%w)", code.because(why), cmp.Or(ctx.Err(), context.DeadlineExceeded))
		}
		return answer, code.because(why)
	}
}

func attemptBy[Q, A any](ctx context.Context, deadline time.Time, c *Client, turn uint64, method rpc[Q, A], request Q, p policy) (none A, _ Code, _ error) {
	g := c.gateway(turn)
	if p.isImport {
		// A gateway that is already frozen must not take all the time.
		g.answering.Store(false)
		if code, why := g.check(ctx, deadline); why != nil {
			return none, code, why
		}
		ctx, cancel := c.untilFrozen(ctx, turn)
		defer cancel()
		return attempt(ctx, p.deadline, g, method, request)
	}
	return attempt(ctx, deadline, g, method, request)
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
	return retry(ctx, c, method, request, policy{deadline: c.deadlineOf(ctx)})
}

// write gives the request an identity, by way of its field, and keeps that while any attempt may
// have run.
func write[Q proto.Message, A any](ctx context.Context, c *Client, method rpc[Q, A], request Q, field **pb.Identity) (answer A, err error) {
	if err := checkSendable(ctx, request); err != nil {
		return answer, err
	}
	p := policy{deadline: c.deadlineOf(ctx), isWrite: true}
	s, seq, err := c.number(ctx, p.deadline, c.cluster.anchors.choose(request))
	if err != nil {
		return answer, err
	}
	began := time.Now()
	numbered := func(stub pb.NamespaceClient, ctx context.Context, request Q, options ...grpc.CallOption) (A, error) {
		*field = s.identity(seq)
		return method(stub, ctx, request, options...)
	}
	_, isImport := any(request).(*pb.ImportRequest)
	p.isImport = isImport
	p.afterRefusal = func() error {
		// A refused import may have used up its number, if it was too wide.
		anchor := c.cluster.anchors.choose(request)
		if !isImport && anchor == uint32(seq%(1<<anchorBits)) && c.sessions.isFresh(s) {
			return nil
		}
		next, nextSeq, err := c.number(ctx, p.deadline, anchor)
		if err == nil {
			c.finish(s, seq, began, ErrUnavailable)
			s, seq = next, nextSeq
		}
		return err
	}
	answer, err = retry(ctx, c, numbered, request, p)
	if err != nil && errors.Is(err, ErrDenied) && c.sessions.distrust(s, began) {
		if err = p.afterRefusal(); err == nil {
			answer, err = retry(ctx, c, numbered, request, p)
		}
	}
	c.finish(s, seq, began, err)
	return answer, err
}
