package gridlog

import (
	"context"
	"slices"
	"strings"
	"sync"

	"gridlog/pb"
)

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
	// path is where the client's own renames would have taken it.
	path string
	// seenAt is where it has certainly been. The service can follow it from there.
	seenAt string
	// hasStrayed is set if there is reason to think that it is not at path.
	hasStrayed bool
	// These count the calls in flight that may move it, and that may remove it.
	moves, removals int
	// These count the recursive deletes that may have removed it, and those that a renewal has ruled out.
	doubts, clearedDoubts int
	isRemoved             bool
}

func (f leasedFile) isInDoubt() bool { return f.clearedDoubts < f.doubts }

func (f leasedFile) mayBeBelow(tree *pb.DeleteRequest) bool {
	return f.hasStrayed || f.moves > 0 || strings.HasPrefix(f.path, tree.Path+"/")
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
	c.leased.begin(it)
	err := send()
	c.leased.end(it, err)
	if err == nil && len(it.removing) > 0 {
		c.clearDoubts(ctx, it.removing...)
	}
	return err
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
			l.lose("this client may have deleted or replaced its file")
		case err == nil && slices.Contains(c.removedTokens, l.Token):
			l.file.isRemoved = true
			l.lose("this client has deleted or replaced its file")
		case err == nil:
			l.file.doubts++
		}
	}
}

// A change is a write in flight that deletes or renames, with the leases whose files it may touch.
type change struct {
	removedTokens []uint64
	removedTrees  []*pb.DeleteRequest
	moves         []move

	removing []*Lease
	moving   []movingLease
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
			}
		}
	}
}
