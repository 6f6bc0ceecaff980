package gridlog

import (
	"slices"
	"strings"
	"sync"

	"gridlog/pb"
)

// leased holds a client's leases by token, and tells them of its own deletes and renames.
type leased struct {
	// mu also guards each lease's paths and changes.
	mu      sync.Mutex
	byToken map[uint64]*Lease
}

func (all *leased) add(l *Lease) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.byToken == nil {
		all.byToken = map[uint64]*Lease{}
	}
	all.byToken[l.Token] = l
}

func (all *leased) forget(l *Lease) {
	all.mu.Lock()
	defer all.mu.Unlock()
	delete(all.byToken, l.Token)
}

func (all *leased) pathsOf(l *Lease) (paths []string, changes int) {
	all.mu.Lock()
	defer all.mu.Unlock()
	return slices.Clone(l.paths), l.changes
}

// deleting comes before a delete, which may be nil, and gives a recursive one the tokens of the leases
// below its path. done takes its outcome.
func (all *leased) deleting(q *pb.DeleteRequest) (done func(error)) {
	told := []func(error){all.removing(q.GetToken())}
	if q.GetRecursive() {
		all.mu.Lock()
		below := all.moves(q.Path, q.Path, 0)
		all.mu.Unlock()
		for _, m := range below {
			q.LeaseTokens = append(q.LeaseTokens, m.lease.Token)
			told = append(told, all.removing(m.lease.Token))
		}
	}
	return together(told)
}

// renaming comes before a rename, which may be nil. done takes its outcome.
func (all *leased) renaming(q *pb.RenameRequest) (done func(error)) {
	// A rename to the same path changes nothing, and the service does not look at its tokens.
	if q.GetPath() == q.GetTo() {
		return func(error) {}
	}
	moved := all.moving(q.Path, q.To, q.GetToken())
	if q.Exchange {
		return together([]func(error){moved, all.moving(q.To, q.Path, q.GetToToken())})
	}
	return together([]func(error){moved, all.removing(q.GetToToken())})
}

// together passes an outcome to all, the last first. So the first move of an exchange has the last word.
func together(all []func(error)) func(error) {
	return func(err error) {
		for _, done := range slices.Backward(all) {
			done(err)
		}
	}
}

// removing comes before a write that deletes or replaces the file with this token. done takes its outcome.
func (all *leased) removing(token uint64) (done func(error)) {
	all.mu.Lock()
	l := all.byToken[token]
	all.mu.Unlock()
	if l == nil {
		return func(error) {}
	}
	l.removals.Add(1)
	return func(err error) {
		defer l.removals.Add(-1)
		if err == nil {
			l.isRemoved.Store(true)
			l.lose("this client has deleted or replaced its file")
		} else if MayHaveHappened(err) {
			l.lose("this client may have deleted or replaced its file")
		}
	}
}

// A move is what a rename does to one lease's paths if it succeeds.
type move struct {
	lease *Lease
	// The file leaves some paths and arrives at others. Those that it could not have had before are added.
	leaves, arrives, added []string
}

// moving comes before a rename, and done takes its outcome. If that stays in doubt, a file is looked
// for at both paths.
func (all *leased) moving(from, to string, token uint64) (done func(error)) {
	all.mu.Lock()
	defer all.mu.Unlock()
	moves := all.moves(from, to, token)
	for _, m := range moves {
		m.added = without(m.arrives, m.lease.paths)
		m.lease.paths = append(m.lease.paths, m.added...)
		m.lease.changes++
	}
	return func(err error) {
		all.mu.Lock()
		defer all.mu.Unlock()
		for _, m := range moves {
			m.lease.changes++
			if err == nil {
				kept := without(m.lease.paths, m.leaves)
				m.lease.paths = append(kept, without(m.arrives, kept)...)
			} else if kept := without(m.lease.paths, m.added); !MayHaveHappened(err) && len(kept) > 0 {
				m.lease.paths = kept
			}
		}
	}
}

// A leased file moves with its token, or without one as part of a directory.
func (all *leased) moves(from, to string, token uint64) (moves []*move) {
	if token != 0 {
		if l := all.byToken[token]; l != nil {
			moves = append(moves, &move{lease: l, leaves: slices.Clone(l.paths), arrives: []string{to}})
		}
		return moves
	}
	directory := from + "/"
	for _, l := range all.byToken {
		var leaves, arrives []string
		for _, path := range l.paths {
			if rest, isBelow := strings.CutPrefix(path, directory); isBelow {
				leaves, arrives = append(leaves, path), append(arrives, to+"/"+rest)
			}
		}
		if leaves != nil {
			moves = append(moves, &move{lease: l, leaves: leaves, arrives: arrives})
		}
	}
	return moves
}

func without(paths, others []string) []string {
	return slices.DeleteFunc(slices.Clone(paths), func(it string) bool { return slices.Contains(others, it) })
}
