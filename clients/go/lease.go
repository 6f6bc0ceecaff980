package gridlog

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"gridlog/pb"
)

// A Lease is the exclusive right to change a file. It is renewed until it is released or lost.
//
// It follows renames of the file or of a directory above it, among the volumes that its client
// may use. It is lost as soon as that client has deleted or replaced the file, or may have.
type Lease struct {
	// Token goes with every change to the file, and fences writes to other stores.
	Token uint64

	client *Client
	ttl    time.Duration
	until  atomic.Pointer[time.Time]
	held   context.Context
	end    context.CancelCauseFunc

	// paths says where the file may be, the oldest first. There are several while a rename has no
	// definite answer.
	paths []string
	// changes counts the changes to paths, which may come back to what it was.
	changes int
	// removals counts the calls in flight that would delete or replace the file.
	removals  atomic.Int64
	isRemoved atomic.Bool
}

// Acquire takes the lease on a file, or fails with [ErrLeaseHeld]. ctx limits only this call.
func (c *Client) Acquire(ctx context.Context, path string, ttl time.Duration) (*Lease, error) {
	return c.AcquireIf(ctx, path, 0, ttl)
}

// AcquireIf is Acquire, on condition that the path still names the file with this ID.
func (c *Client) AcquireIf(ctx context.Context, path string, id uint64, ttl time.Duration) (*Lease, error) {
	ttl = max(ttl.Truncate(time.Millisecond), 0)
	// Any attempt may be the one that ran, so the term is counted from before the first.
	until := time.Now().Add(ttl)
	q := &pb.LeaseAcquireRequest{Path: path, IfId: given(id), TtlMs: uint64(ttl.Milliseconds())}
	answer, err := write(ctx, c, pb.NamespaceClient.LeaseAcquire, q, &q.Identity)
	if err != nil {
		return nil, err
	}
	l := &Lease{Token: answer.Token, client: c, paths: []string{path}, ttl: ttl}
	l.until.Store(&until)
	l.held, l.end = context.WithCancelCause(context.Background())
	c.leased.add(l)
	go l.keep()
	return l, nil
}

// Context ends when the lease can no longer be counted on. Unless it was released, the cause is
// [ErrLeaseLost].
func (l *Lease) Context() context.Context { return l.held }

// Held reports whether the lease is alive now, even just after this process was paused.
//
// It goes by the last renewal and by its own client's writes. If another client is given the token
// and ends the lease, this shows only at the next renewal.
func (l *Lease) Held() bool {
	// In this order, since a removal ends the context before it stops being counted.
	return l.removals.Load() == 0 && l.held.Err() == nil && time.Now().Before(*l.until.Load())
}

// Release stops renewing the lease, and gives it up. If its own client has deleted or replaced the
// file, there is nothing to give up.
func (l *Lease) Release(ctx context.Context) error {
	l.end(nil)
	defer l.client.leased.forget(l)
	if l.isRemoved.Load() {
		return nil
	}
	ctx, cancel := l.client.bounded(ctx)
	defer cancel()
	return l.atItsPath(func(path string, id *uint64) error {
		q := &pb.LeaseReleaseRequest{Path: path, Token: l.Token, Id: id}
		_, err := write(ctx, l.client, pb.NamespaceClient.LeaseRelease, q, &q.Identity)
		return err
	})
}

func (l *Lease) lose(why any) {
	l.end(ErrLeaseLost.because(why))
	l.client.leased.forget(l)
}

// atItsPath tries each path that the file may have, and starts again if a rename has come between.
// With the last, the service searches that volume.
func (l *Lease) atItsPath(send func(path string, id *uint64) error) (err error) {
	for tried := -1; ; {
		paths, changes := l.client.leased.pathsOf(l)
		if changes == tried {
			return err
		}
		for index, path := range paths {
			if err = send(path, following(index == len(paths)-1)); !isNotThere(err) {
				return err
			}
		}
		tried = changes
	}
}

// isNotThere reports whether a renewal or a release has found no such lease at its path.
func isNotThere(err error) bool {
	return errors.Is(err, ErrNotFound) || errors.Is(err, ErrNotADirectory) ||
		errors.Is(err, ErrIsADirectory) || errors.Is(err, ErrLeaseLost)
}

func (l *Lease) keep() {
	for sleep(l.held, time.Until(*l.until.Load())-l.ttl*2/3) {
		if err := l.renew(); err != nil {
			// The write that removed the file may have the lease's context, and must get its answer.
			for l.removals.Load() > 0 && time.Now().Before(*l.until.Load()) && sleep(l.held, shortestPause) {
			}
			l.lose(err)
		}
	}
}

func (l *Lease) renew() error {
	ctx, cancel := context.WithDeadline(l.held, *l.until.Load())
	defer cancel()
	for {
		until := time.Now().Add(l.ttl)
		err := l.atItsPath(func(path string, id *uint64) error {
			q := &pb.LeaseRenewRequest{Path: path, Token: l.Token, Id: id}
			_, err := write(ctx, l.client, pb.NamespaceClient.LeaseRenew, q, &q.Identity)
			return err
		})
		if err == nil {
			l.until.Store(&until)
		}
		// A second renewal does no harm, so a new session may try again.
		if !errors.Is(err, ErrSessionExpired) {
			return err
		}
	}
}
