package gridlog

import (
	"context"
	"errors"
	"sync"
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
	held   context.Context
	end    context.CancelCauseFunc

	// The mutex of the client's leased guards the rest.
	file  leasedFile
	until time.Time
	// expiry ends the context at until, whatever is holding up a renewal.
	expiry *time.Timer
}

// Acquire takes the lease on a file, or fails with [ErrLeaseHeld]. ctx limits only this call.
func (c *Client) Acquire(ctx context.Context, path string, ttl time.Duration) (*Lease, error) {
	return c.acquire(ctx, path, nil, ttl)
}

// AcquireIf is Acquire, on condition that the path still names the file with this ID.
func (c *Client) AcquireIf(ctx context.Context, path string, id uint64, ttl time.Duration) (*Lease, error) {
	return c.acquire(ctx, path, &id, ttl)
}

func (c *Client) acquire(ctx context.Context, path string, ifID *uint64, ttl time.Duration) (*Lease, error) {
	ttl = max(ttl.Truncate(time.Millisecond), 0)
	// Any attempt may be the one that ran, so the term is counted from before the first.
	l := &Lease{client: c, ttl: ttl, file: leasedFile{path: path, seenAt: path}, until: time.Now().Add(ttl)}
	l.held, l.end = context.WithCancelCause(context.Background())
	l.expiry = time.AfterFunc(time.Until(l.until), func() { l.lose("it was not renewed in time") })
	c.leased.add(l)
	context.AfterFunc(l.held, func() {
		l.expiry.Stop()
		if file, until := l.state(); file.mayLinger {
			time.AfterFunc(time.Until(until), func() { c.leased.forget(l) })
		} else {
			c.leased.forget(l)
		}
	})
	q := &pb.LeaseAcquireRequest{Path: path, IfId: ifID, TtlMs: uint64(ttl.Milliseconds())}
	answer, err := write(ctx, c, pb.NamespaceClient.LeaseAcquire, q, &q.Identity)
	if err != nil {
		l.end(nil)
		return nil, err
	}
	c.leased.noteGrant(l, answer.Token)
	go l.keep()
	if file, _ := l.state(); file.isInDoubt() {
		c.clearDoubts(ctx, l)
	}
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
	file, until := l.state()
	return file.removals == 0 && !file.isInDoubt() && l.held.Err() == nil && time.Now().Before(until)
}

// Release stops renewing the lease, and gives it up. If its own client has deleted or replaced the
// file, there is nothing to give up.
func (l *Lease) Release(ctx context.Context) error {
	l.end(nil)
	if file, _ := l.state(); file.isRemoved {
		return nil
	}
	ctx, cancel := l.client.bounded(ctx)
	defer cancel()
	err := l.reach(func(path string, id *uint64) (string, error) {
		q := &pb.LeaseReleaseRequest{Path: path, Token: l.Token, Id: id}
		_, err := write(ctx, l.client, pb.NamespaceClient.LeaseRelease, q, &q.Identity)
		return "", err
	})
	if file, _ := l.state(); file.mayHaveBeenDeleted() && isNotThere(err) {
		return nil
	}
	return err
}

func (l *Lease) lose(why any) { l.end(ErrLeaseLost.because(why)) }

func (l *Lease) locked(work func()) {
	l.client.leased.mu.Lock()
	defer l.client.leased.mu.Unlock()
	work()
}

func (l *Lease) state() (file leasedFile, until time.Time) {
	l.locked(func() { file, until = l.file, l.until })
	return file, until
}

// Renames can take a file to a longer path, where only a write that follows its lease can reach it.
const maxPathBytes = 4096

// reach makes a write with the token at the file's likely path, or else wherever it is.
func (l *Lease) reach(send func(path string, id *uint64) (foundAt string, _ error)) (err error) {
	file, _ := l.state()
	hasStrayed, foundAt := true, ""
	if len(file.path) <= maxPathBytes {
		_, err = send(file.path, nil)
		hasStrayed = isNotThere(err)
	}
	if hasStrayed {
		foundAt, err = send(file.seenAt, following(true))
	}
	if err != nil {
		return err
	}
	l.locked(func() {
		if !hasStrayed {
			l.file.seenAt = file.path
		}
		if l.file.path == file.path && l.file.moves == 0 {
			l.file.hasStrayed = hasStrayed && foundAt == ""
			if foundAt != "" {
				l.file.path, l.file.seenAt = foundAt, foundAt
			}
		}
	})
	return nil
}

// isNotThere reports whether a renewal or a release has found no such lease at its path.
func isNotThere(err error) bool {
	return errors.Is(err, ErrNotFound) || errors.Is(err, ErrNotADirectory) ||
		errors.Is(err, ErrIsADirectory) || errors.Is(err, ErrLeaseLost)
}

func (l *Lease) keep() {
	for _, until := l.state(); sleep(l.held, time.Until(until)-l.ttl/3*2); _, until = l.state() {
		l.renewOrLose()
	}
}

// clearDoubts asks the service whether a recursive delete has taken the files of these leases. If ctx
// ends first, they are not held until it has answered.
func (c *Client) clearDoubts(ctx context.Context, leases ...*Lease) {
	ctx, cancel := c.bounded(ctx)
	defer cancel()
	var renewals sync.WaitGroup
	for _, l := range leases {
		l.locked(func() {
			if l.Token != 0 && l.file.isInDoubt() {
				renewals.Go(l.renewOrLose)
			}
		})
	}
	awaitRenewals(ctx, &renewals)
}

func awaitRenewals(ctx context.Context, renewals *sync.WaitGroup) {
	waiting, stop := context.WithCancel(ctx)
	go func() {
		defer stop()
		renewals.Wait()
	}()
	<-waiting.Done()
}

func (l *Lease) renewOrLose() {
	err := l.renew()
	// A second renewal does no harm, so a new session may try again.
	for errors.Is(err, ErrSessionExpired) {
		err = l.renew()
	}
	if err == nil {
		return
	}
	// The write that removed the file may have the lease's context, and must get its answer.
	for file, _ := l.state(); file.removals > 0 && sleep(l.held, shortestPause); file, _ = l.state() {
	}
	l.locked(func() { l.file.isRemoved = l.file.isRemoved || l.file.mayHaveBeenDeleted() && isNotThere(err) })
	l.lose(err)
}

func (l *Lease) renew() error {
	file, until := l.state()
	ctx, cancel := context.WithDeadline(l.held, until)
	defer cancel()
	until = time.Now().Add(l.ttl)
	err := l.reach(func(path string, id *uint64) (string, error) {
		q := &pb.LeaseRenewRequest{Path: path, Token: l.Token, Id: id}
		answer, err := write(ctx, l.client, pb.NamespaceClient.LeaseRenew, q, &q.Identity)
		return answer.GetPath(), err
	})
	if err != nil {
		return err
	}
	l.locked(func() {
		l.file.isUnconfirmed = false
		l.file.clearedDoubts = max(l.file.clearedDoubts, file.doubts)
		if until.After(l.until) && l.expiry.Stop() {
			l.until = until
			l.expiry.Reset(time.Until(until))
		}
	})
	return nil
}
