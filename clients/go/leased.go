package gridlog

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"gridlog/pb"
)

// A recursive delete that a lease has stopped goes again if it lacked one of its client's tokens, or
// expected a lease that had gone. One that is being granted may arrive only after the first repeat.
const mostRepeats = 3

// leased holds a client's leases, from before each is asked for, and tells them of the client's own
// deletes and renames.
//
// A token names a file for certain. A path is only a hint, since other clients rename files too.
type leased struct {
	// mu also guards each lease's file.
	mu      sync.Mutex
	leases  map[*Lease]bool
	byToken map[uint64]*Lease
	changes map[*change]bool
}

// A leasedFile is what a client knows of the file of one of its leases.
type leasedFile struct {
	// path is where the client's own renames would have taken it since it was last seen.
	path string
	// seenAt is where it has certainly been. The service can follow it from there.
	seenAt string
	// hasStrayed is set if there is reason to think that it is not at path.
	hasStrayed bool
	// These count the calls in flight that may move it, and that may remove it.
	moves, removals int
	// These count the recursive deletes that may have removed it, and those that a renewal has ruled out.
	doubts, clearedDoubts int
	// lastBlindDoubt is the number of the last such delete that began while the file's path was unknown.
	lastBlindDoubt int
	isRemoved      bool
	// isUnconfirmed is set if it got no answer before such a delete, and so may have ended earlier.
	isUnconfirmed bool
	// mayLinger is set if a removal is in doubt. The lease is lost, but another attempt may need its token.
	mayLinger bool
}

func (f leasedFile) isInDoubt() bool { return f.clearedDoubts < f.doubts }

// mayHaveBeenDeleted reports whether its own client's recursive delete is what ended it, if it has ended.
// Only a delete above the file's known path counts. Any other end is reported as a loss.
func (f leasedFile) mayHaveBeenDeleted() bool {
	return f.isInDoubt() && f.lastBlindDoubt <= f.clearedDoubts && !f.isUnconfirmed
}

func (f leasedFile) mayBeAnywhere() bool { return f.hasStrayed || f.moves > 0 }

func (f leasedFile) mayBeBelow(tree *pb.DeleteRequest) bool {
	return f.mayBeAnywhere() || strings.HasPrefix(f.path, tree.Path+"/")
}

func (all *leased) add(l *Lease) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.leases[l] = true
	for c := range all.changes {
		c.consider(l)
	}
}

func (all *leased) noteGrant(l *Lease, token uint64) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if l.Token = token; all.leases[l] {
		all.byToken[token] = l
	}
}

func (all *leased) forget(l *Lease) {
	all.mu.Lock()
	defer all.mu.Unlock()
	delete(all.leases, l)
	delete(all.byToken, l.Token)
}

// changing makes a write that deletes or renames. It ends by renewing each lease whose file may have
// been deleted.
func (c *Client) changing(ctx context.Context, it *change, send func() error) error {
	// The service refuses to end a lease that the paths miss, unless it is to break leases.
	knowsAll := slices.ContainsFunc(it.removedTrees, (*pb.DeleteRequest).GetBreakLeases)
	isWanted := func(f leasedFile) bool { return knowsAll || slices.ContainsFunc(it.removedTrees, f.mayBeBelow) }
	if len(it.removedTrees) > 0 {
		c.locate(ctx, isWanted)
	}
	var err error
	for repeats := 0; repeats == 0 || repeats <= mostRepeats && c.leased.beginAgain(it, err); repeats++ {
		it.expectsLeases = repeats < mostRepeats
		c.leased.begin(it)
		err = send()
		c.leased.end(it, err)
		if errors.Is(err, ErrLeaseHeld) && len(it.removedTrees) > 0 && !knowsAll {
			knowsAll = true
			c.locate(ctx, isWanted)
		} else if it.hasMissedLease(err) {
			c.locate(ctx, isWanted)
		}
	}
	if err == nil && len(it.removing) > 0 {
		c.clearDoubts(ctx, it.removing...)
	}
	return err
}

// locate renews leases, which shows whether each is still alive and at its path. One that has ended
// before a recursive delete must not pass for having been ended by it.
func (c *Client) locate(ctx context.Context, isWanted func(leasedFile) bool) {
	ctx, cancel := c.bounded(ctx)
	defer cancel()
	// A lease on a shard that is down must leave time for the delete.
	deadline, _ := ctx.Deadline()
	ctx, cancelHalf := context.WithTimeout(ctx, time.Until(deadline)/2)
	defer cancelHalf()
	var renewals sync.WaitGroup
	unanswered := map[*Lease]bool{}
	c.leased.mu.Lock()
	for l := range c.leased.leases {
		if l.Token != 0 && !l.file.mayLinger && isWanted(l.file) {
			unanswered[l] = true
			renewals.Go(func() {
				l.renewOrLose()
				hasEnded := l.held.Err() != nil
				if file, _ := l.state(); hasEnded && !file.mayLinger {
					c.leased.forget(l)
				}
				l.locked(func() { delete(unanswered, l) })
			})
		}
	}
	c.leased.mu.Unlock()
	awaitRenewals(ctx, &renewals)
	c.leased.mu.Lock()
	defer c.leased.mu.Unlock()
	for l := range unanswered {
		l.file.hasStrayed, l.file.isUnconfirmed = true, true
	}
}

// beginAgain prepares another write, if one of these leases may have been in the way of the last.
func (all *leased) beginAgain(c *change, err error) bool {
	if !c.hasMissedLease(err) && !(errors.Is(err, ErrLeaseHeld) && all.lacksToken(c)) {
		return false
	}
	c.removing, c.unlocated, c.moving = nil, nil, nil
	for _, q := range c.removedTrees {
		q.LeaseTokens, q.ExpectedTokens = nil, nil
	}
	return true
}

func (all *leased) lacksToken(c *change) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	for l := range all.leases {
		lacksIt := func(q *pb.DeleteRequest) bool {
			return l.file.mayBeBelow(q) && !slices.Contains(q.LeaseTokens, l.Token)
		}
		if slices.ContainsFunc(c.removedTrees, lacksIt) {
			return true
		}
	}
	return false
}

// hasMissedLease reports whether err may mean that a lease which the write expected had gone.
func (c *change) hasMissedLease(err error) bool {
	expectsAny := func(q *pb.DeleteRequest) bool { return len(q.ExpectedTokens) > 0 }
	return errors.Is(err, ErrLeaseLost) && slices.ContainsFunc(c.removedTrees, expectsAny)
}

func (all *leased) begin(c *change) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.changes[c] = true
	tokens := slices.Clone(c.removedTokens)
	for _, m := range c.moves {
		tokens = append(tokens, m.token)
	}
	if len(c.removedTrees) > 0 || slices.Contains(tokens, 0) {
		for l := range all.leases {
			c.consider(l)
		}
		c.addLeaseTokens()
		return
	}
	for _, token := range tokens {
		if l := all.byToken[token]; l != nil {
			c.consider(l)
		}
	}
}

func (all *leased) end(c *change, err error) {
	all.mu.Lock()
	defer all.mu.Unlock()
	delete(all.changes, c)
	for _, m := range c.moving {
		f := &m.lease.file
		f.moves--
		if err != nil {
			f.hasStrayed = f.hasStrayed || MayHaveHappened(err)
		} else if m.token != 0 {
			f.path, f.seenAt, f.hasStrayed = m.to, m.to, false
		} else if rest, isBelow := strings.CutPrefix(f.path, m.from+"/"); isBelow {
			f.path = m.to + "/" + rest
		}
	}
	for _, l := range c.removing {
		l.file.removals--
		switch {
		case MayHaveHappened(err):
			// The write may yet run, so no renewal can rule it out.
			l.file.mayLinger = true
			l.lose("this client may have deleted or replaced its file")
		case err == nil && slices.Contains(c.removedTokens, l.Token):
			l.file.isRemoved = true
			l.lose("this client has deleted or replaced its file")
		case err == nil:
			l.file.doubts++
		}
	}
	if err == nil {
		for _, l := range c.unlocated {
			l.file.lastBlindDoubt = l.file.doubts
		}
	}
}

// A change is a write in flight that deletes or renames, with the leases whose files it may touch.
type change struct {
	removedTokens []uint64
	removedTrees  []*pb.DeleteRequest
	moves         []move
	// expectsLeases is set if its deletes must find the located leases alive. Only that shows what has ended them.
	expectsLeases bool

	removing []*Lease
	// unlocated are those of removing that may be anywhere, so that their end says nothing of this write.
	unlocated []*Lease
	moving    []movingLease
}

// A move is one direction of a rename. A leased file moves with its token, or as part of a directory.
type move struct {
	from, to string
	token    uint64
}

type movingLease struct {
	move
	lease *Lease
}

// withDelete adds a delete, which may be nil.
func (c *change) withDelete(q *pb.DeleteRequest) *change {
	if q.GetToken() != 0 {
		c.removedTokens = append(c.removedTokens, q.GetToken())
	} else if q.GetRecursive() {
		c.removedTrees = append(c.removedTrees, q)
	}
	return c
}

// withRename adds a rename, which may be nil.
func (c *change) withRename(q *pb.RenameRequest) *change {
	// A rename to the same path changes nothing, and the service does not look at its tokens.
	if q.GetPath() == q.GetTo() {
		return c
	}
	c.moves = append(c.moves, move{q.Path, q.To, q.GetToken()})
	if q.Exchange {
		c.moves = append(c.moves, move{q.To, q.Path, q.GetToToken()})
	} else if q.GetToToken() != 0 {
		c.removedTokens = append(c.removedTokens, q.GetToToken())
	}
	return c
}

func (c *change) consider(l *Lease) {
	f := &l.file
	if slices.Contains(c.removedTokens, l.Token) || slices.ContainsFunc(c.removedTrees, f.mayBeBelow) {
		f.removals++
		c.removing = append(c.removing, l)
		if f.mayBeAnywhere() || !c.expectsLeases {
			c.unlocated = append(c.unlocated, l)
		}
	}
	for _, m := range c.moves {
		if m.token != 0 && m.token == l.Token || m.token == 0 && strings.HasPrefix(f.path, m.from+"/") {
			f.moves++
			// The rename may come before or after the lease is granted.
			f.hasStrayed = f.hasStrayed || l.Token == 0
			c.moving = append(c.moving, movingLease{m, l})
		}
	}
}

// addLeaseTokens lets each recursive delete end the leases that will be told of its outcome.
func (c *change) addLeaseTokens() {
	for _, q := range c.removedTrees {
		for _, l := range c.removing {
			if l.Token != 0 && l.file.mayBeBelow(q) {
				q.LeaseTokens = append(q.LeaseTokens, l.Token)
				if c.expectsLeases && !l.file.mayBeAnywhere() && l.held.Err() == nil {
					q.ExpectedTokens = append(q.ExpectedTokens, l.Token)
				}
			}
		}
	}
}
