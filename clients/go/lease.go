package gridlog

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"gridlog/pb"
)

// A Lease is the exclusive right to change a file. It is renewed until it is released or lost.
type Lease struct {
	// Token goes with every change to the file, and fences writes to other stores.
	Token uint64

	client *Client
	path   string
	ttl    time.Duration
	until  atomic.Pointer[time.Time]
	held   context.Context
	end    context.CancelCauseFunc
}

// Acquire takes the lease on a file, or fails with [ErrLeaseHeld]. ctx limits only this call.
func (c *Client) Acquire(ctx context.Context, path string, ttl time.Duration) (*Lease, error) {
	ttl = max(ttl.Truncate(time.Millisecond), 0)
	// Any attempt may be the one that ran, so the term is counted from before the first.
	until := time.Now().Add(ttl)
	q := &pb.LeaseAcquireRequest{Path: path, TtlMs: uint64(ttl.Milliseconds())}
	answer, err := write(ctx, c, pb.NamespaceClient.LeaseAcquire, q, &q.Identity)
	if err != nil {
		return nil, err
	}
	l := &Lease{Token: answer.Token, client: c, path: path, ttl: ttl}
	l.until.Store(&until)
	l.held, l.end = context.WithCancelCause(context.Background())
	go l.keep()
	return l, nil
}

// Context ends when the lease can no longer be counted on. Unless it was released, the cause is
// [ErrLeaseLost].
func (l *Lease) Context() context.Context { return l.held }

// Held reports whether the lease is certainly alive now, even just after this process was paused.
func (l *Lease) Held() bool {
	return l.held.Err() == nil && time.Now().Before(*l.until.Load())
}

// Release stops renewing the lease, and gives it up.
func (l *Lease) Release(ctx context.Context) error {
	l.end(nil)
	q := &pb.LeaseReleaseRequest{Path: l.path, Token: l.Token}
	_, err := write(ctx, l.client, pb.NamespaceClient.LeaseRelease, q, &q.Identity)
	return err
}

func (l *Lease) keep() {
	for sleep(l.held, time.Until(*l.until.Load())-l.ttl*2/3) {
		if err := l.renew(); err != nil {
			l.end(ErrLeaseLost.because(err))
		}
	}
}

func (l *Lease) renew() error {
	ctx, cancel := context.WithDeadline(l.held, *l.until.Load())
	defer cancel()
	for {
		until := time.Now().Add(l.ttl)
		q := &pb.LeaseRenewRequest{Path: l.path, Token: l.Token}
		_, err := write(ctx, l.client, pb.NamespaceClient.LeaseRenew, q, &q.Identity)
		if err == nil {
			l.until.Store(&until)
		}
		// A second renewal does no harm, so a new session may try again.
		if !errors.Is(err, ErrSessionExpired) {
			return err
		}
	}
}
