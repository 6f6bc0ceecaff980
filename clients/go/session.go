package gridlog

import (
	"context"
	"errors"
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
	id, last   uint64
	unfinished map[uint64]bool
	// floor is the lowest unfinished write, or the next one if there is none.
	floor atomic.Uint64
	idle  time.Duration
	// touched is no later than when the cluster last heard of the session.
	touched time.Time
}

type sessions struct {
	// opening is held while one is opened. Unlike a mutex, a caller can give up waiting for it.
	opening chan struct{}
	mu      sync.Mutex
	current *session
}

// number gives a write its identity, in a new session if need be.
func (c *Client) number(ctx context.Context, deadline time.Time) (*session, uint64, error) {
	if s, seq := c.sessions.next(); s != nil {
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
	if s, seq := c.sessions.next(); s != nil {
		return s, seq, nil
	}
	began := time.Now()
	opened, err := read(ctx, c, pb.NamespaceClient.OpenSession, &pb.OpenSessionRequest{})
	if err != nil {
		return nil, 0, err
	}
	s := &session{
		id:         opened.Client,
		last:       1,
		unfinished: map[uint64]bool{1: true},
		idle:       time.Duration(opened.IdleMs) * time.Millisecond,
		touched:    began,
	}
	c.sessions.mu.Lock()
	defer c.sessions.mu.Unlock()
	if old := c.sessions.current; old != nil && len(old.unfinished) == 0 {
		go c.close(old)
	}
	s.floor.Store(1)
	c.sessions.current = s
	return s, 1, nil
}

// next returns nil if the session may soon expire, or if one more write would make it forget an
// unfinished one. That one carries on in the old session.
func (all *sessions) next() (*session, uint64) {
	now := time.Now()
	all.mu.Lock()
	defer all.mu.Unlock()
	s := all.current
	if s == nil || now.Sub(s.touched) > s.idle/2 {
		return nil, 0
	}
	if s.last+1 >= s.floor.Load()+remembered {
		return nil, 0
	}
	s.last++
	s.unfinished[s.last] = true
	return s, s.last
}

// identity names an unfinished write, and says which answers the cluster may forget by now.
func (s *session) identity(seq uint64, anchor uint32) *pb.Identity {
	return &pb.Identity{Client: s.id, Seq: seq, Floor: s.floor.Load(), Anchor: &anchor, Remembered: remembered}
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
	ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
	defer cancel()
	request := &pb.CloseSessionRequest{Client: s.id}
	_, _, _ = attempt(ctx, c.gateway(c.turn.Load()), pb.NamespaceClient.CloseSession, request)
}

// finish closes a session that has been replaced, once its last write has finished.
func (c *Client) finish(s *session, seq uint64, began time.Time, err error) {
	all := &c.sessions
	all.mu.Lock()
	defer all.mu.Unlock()
	delete(s.unfinished, seq)
	if floor := s.floor.Load(); floor == seq {
		for floor <= s.last && !s.unfinished[floor] {
			floor++
		}
		s.floor.Store(floor)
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
