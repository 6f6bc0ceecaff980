package gridlog

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"gridlog/pb"
)

// Closing a session is a courtesy, since it would expire anyway. So nobody waits longer for it.
const closeTimeout = time.Second

// The client asks the cluster to remember a write until this many later ones have begun.
const remembered = 8192

// A session numbers writes, so that the replicas can tell a repeat.
type session struct {
	id, count uint64
	// saltBits is how many random bits follow the count in a write's number.
	saltBits uint32
	// unfinished has the numbers of the writes from the oldest unfinished one on, with 0 for each
	// that has finished.
	unfinished []uint64
	// floor is the first of those, which can be read without the lock.
	floor atomic.Uint64
	idle  time.Duration
	// touched is no later than when the cluster last heard of the session.
	touched time.Time
	opened  time.Time
}

type sessions struct {
	// opening is held while one is opened. Unlike a mutex, a caller can give up waiting for it.
	opening chan struct{}
	mu      sync.Mutex
	current *session
	// unsettled holds those in which a write was given up that may still run.
	unsettled map[*session]bool
}

// number gives a write its identity, in a new session if need be.
func (c *Client) number(ctx context.Context, deadline time.Time, anchor uint32) (*session, uint64, error) {
	if s, seq := c.sessions.next(anchor); s != nil {
		return s, seq, nil
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	select {
	case c.sessions.opening <- struct{}{}:
		defer func() { <-c.sessions.opening }()
	case <-ctx.Done():
		return nil, 0, errors.Join(ErrUnavailable.because("no session was opened in time"), ctx.Err())
	}
	if s, seq := c.sessions.next(anchor); s != nil {
		return s, seq, nil
	}
	began := time.Now()
	opened, err := read(ctx, c, pb.NamespaceClient.OpenSession, &pb.OpenSessionRequest{Anchored: true})
	if err != nil {
		return nil, 0, err
	}
	s := &session{id: opened.Client, saltBits: opened.SaltBits, idle: time.Duration(opened.IdleMs) * time.Millisecond, touched: began, opened: began}
	c.sessions.mu.Lock()
	defer c.sessions.mu.Unlock()
	if old := c.sessions.current; old != nil && len(old.unfinished) == 0 {
		go c.close(old)
	}
	c.sessions.current = s
	return s, s.begin(anchor), nil
}

// next returns nil if the session may soon expire, if its numbers are used up, or if one more write
// would make it forget an unfinished one. That one carries on in the old session.
func (all *sessions) next(anchor uint32) (*session, uint64) {
	now := time.Now()
	all.mu.Lock()
	defer all.mu.Unlock()
	s := all.current
	if s == nil || !s.isFresh(now) {
		return nil, 0
	}
	if len(s.unfinished) >= remembered || s.count == s.countOf(math.MaxUint64) {
		return nil, 0
	}
	return s, s.begin(anchor)
}

// isFresh is false if it may soon expire.
func (s *session) isFresh(now time.Time) bool { return now.Sub(s.touched) < s.idle/2 && s.idle > 0 }

func (all *sessions) isFresh(s *session) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	return s.isFresh(time.Now())
}

// distrust follows the denial of a write. A session belongs to a certificate's name, which may have
// changed since. So unless s was new when the write began, this gives it no more writes and returns true.
func (all *sessions) distrust(s *session, began time.Time) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	if began.Sub(s.opened) < longestPause {
		return false
	}
	s.idle = 0
	return true
}

func (s *session) begin(anchor uint32) (seq uint64) {
	s.count++
	seq = (s.count<<s.saltBits|salt()%(1<<s.saltBits))<<anchorBits | uint64(anchor)
	s.unfinished = append(s.unfinished, seq)
	s.floor.Store(s.unfinished[0])
	return seq
}

// salt keeps a process that has been reverted or cloned from giving a number out again. The kernel's
// random bytes differ only if the hypervisor has told it of that, so the clock is mixed in.
func salt() uint64 {
	var random [8]byte
	rand.Read(random[:])
	return binary.LittleEndian.Uint64(random[:]) ^ uint64(time.Now().UnixNano())
}

func (s *session) countOf(seq uint64) uint64 { return seq >> (anchorBits + s.saltBits) }

func (s *session) end(seq uint64) {
	s.unfinished[s.countOf(seq)-s.countOf(s.unfinished[0])] = 0
	for len(s.unfinished) > 0 && s.unfinished[0] == 0 {
		s.unfinished = s.unfinished[1:]
	}
	if len(s.unfinished) > 0 {
		s.floor.Store(s.unfinished[0])
	}
}

// identity names an unfinished write, and says which answers the cluster may forget by now.
func (s *session) identity(seq uint64) *pb.Identity {
	return &pb.Identity{Client: s.id, Seq: seq, Floor: s.floor.Load(), Remembered: remembered, Salted: s.saltBits > 0}
}

// closeSession frees the present session, if there is one.
func (c *Client) closeSession() {
	c.sessions.mu.Lock()
	s := c.sessions.current
	c.sessions.mu.Unlock()
	if s != nil {
		c.close(s)
	}
}

// close makes a single attempt.
func (c *Client) close(s *session) {
	ctx, deadline := context.Background(), time.Now().Add(closeTimeout)
	request := &pb.CloseSessionRequest{Client: s.id}
	if _, _, err := attempt(ctx, deadline, c.gateway(c.turn.Load()), pb.NamespaceClient.CloseSession, request); err == nil {
		c.sessions.noteClosed(s)
	}
}

// Settle makes sure that no write which has already failed can still run, so that a read shows whether
// it did. It sends nothing unless a write is in doubt, and leaves other writes in flight alone.
func (c *Client) Settle(ctx context.Context) error {
	ctx, cancel := c.bounded(ctx)
	defer cancel()
	c.sessions.mu.Lock()
	unsettled := slices.Collect(maps.Keys(c.sessions.unsettled))
	c.sessions.mu.Unlock()
	for _, s := range unsettled {
		// Closing the session would leave its unfinished writes in doubt.
		for !c.sessions.drain(s) {
			if !sleep(ctx, shortestPause) {
				return errors.Join(ErrUnavailable.because("other writes of the session have not ended in time"), ctx.Err())
			}
		}
		if _, err := read(ctx, c, pb.NamespaceClient.CloseSession, &pb.CloseSessionRequest{Client: s.id}); err != nil {
			return err
		}
		c.sessions.noteClosed(s)
	}
	return nil
}

// drain gives s no new writes, and reports whether those that it has have finished.
func (all *sessions) drain(s *session) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.current == s {
		all.current = nil
	}
	return len(s.unfinished) == 0
}

func (all *sessions) noteClosed(s *session) {
	all.mu.Lock()
	defer all.mu.Unlock()
	delete(all.unsettled, s)
}

// finish closes a session that has been replaced, once its last write has finished.
func (c *Client) finish(s *session, seq uint64, began time.Time, err error) {
	all := &c.sessions
	all.mu.Lock()
	defer all.mu.Unlock()
	s.end(seq)
	if err != nil && MayHaveHappened(err) {
		all.unsettled[s] = true
	}
	if s != all.current && len(s.unfinished) == 0 {
		go c.close(s)
	}
	if err == nil && began.After(s.touched) {
		s.touched = began
	}
	if errors.Is(err, ErrSessionExpired) && all.current == s {
		all.current = nil
	}
}
