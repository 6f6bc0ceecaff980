package gridlog

import (
	"context"
	"errors"
	"sync"
	"time"

	"gridlog/pb"
)

// Closing a session is a courtesy, since it would expire anyway. So nobody waits longer for it.
const closeTimeout = time.Second

// A session numbers writes, so that the replicas can tell a repeat.
type session struct {
	id, last, remembered uint64
	unfinished           map[uint64]bool
	// floor is the lowest unfinished write, or the next one if there is none.
	floor uint64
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
func (c *Client) number(ctx context.Context) (*session, uint64, error) {
	if s, seq := c.sessions.next(); s != nil {
		return s, seq, nil
	}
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
		floor:      1,
		remembered: opened.Remembered,
		unfinished: map[uint64]bool{1: true},
		idle:       time.Duration(opened.IdleMs) * time.Millisecond,
		touched:    began,
	}
	c.sessions.mu.Lock()
	defer c.sessions.mu.Unlock()
	c.sessions.current = s
	return s, 1, nil
}

// next returns nil if the session may soon expire, or if one more write would make it forget an
// unfinished one. That one carries on in the old session.
func (all *sessions) next() (*session, uint64) {
	all.mu.Lock()
	defer all.mu.Unlock()
	s := all.current
	if s == nil || time.Since(s.touched) > s.idle/2 {
		return nil, 0
	}
	if s.last >= s.remembered && s.unfinished[s.last+1-s.remembered] {
		return nil, 0
	}
	s.last++
	s.unfinished[s.last] = true
	return s, s.last
}

// identity names an unfinished write, and says which answers the cluster may forget by now.
func (all *sessions) identity(s *session, seq uint64) *pb.Identity {
	all.mu.Lock()
	defer all.mu.Unlock()
	return &pb.Identity{Client: s.id, Seq: seq, Floor: s.floor}
}

// closeSession frees the present session, if there is one. It makes a single attempt.
func (c *Client) closeSession() {
	c.sessions.mu.Lock()
	s := c.sessions.current
	c.sessions.mu.Unlock()
	if s == nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
	defer cancel()
	request := &pb.CloseSessionRequest{Client: s.id}
	_, _, _ = attempt(ctx, c.gateway(c.turn.Load()), pb.NamespaceClient.CloseSession, request)
}

func (all *sessions) finish(s *session, seq uint64, began time.Time, err error) {
	all.mu.Lock()
	defer all.mu.Unlock()
	delete(s.unfinished, seq)
	for s.floor <= s.last && !s.unfinished[s.floor] {
		s.floor++
	}
	if err == nil && began.After(s.touched) {
		s.touched = began
	}
	if errors.Is(err, ErrSessionExpired) && all.current == s {
		all.current = nil
	}
}
