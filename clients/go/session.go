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

// finished marks the number of a write that has ended.
const finished = 1 << 63

// A session numbers writes, so that the replicas can tell a repeat. It has no mutex, for which
// thousands of goroutines would queue.
type session struct {
	id     uint64
	idle   time.Duration
	opened time.Time
	// touched, as a duration after opened, is no later than when the cluster last heard of the session.
	touched atomic.Int64
	// begun counts its writes, and all of the first settled of them have finished.
	begun, settled atomic.Uint64
	// numbers has those of the writes between, by their counts modulo its length.
	numbers [remembered]atomic.Uint64
	// users counts its unfinished writes, and one more while it is current. It is closed at zero.
	users   atomic.Int64
	closing sync.Once
}

type sessions struct {
	// opening is held while one is opened. Unlike a mutex, a caller can give up waiting for it.
	opening chan struct{}
	current atomic.Pointer[session]
}

// number gives a write its identity, in a new session if need be.
func (c *Client) number(ctx context.Context, deadline time.Time, anchor uint32) (*session, uint64, error) {
	if s, seq := c.numberInCurrent(anchor); s != nil {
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
	if s, seq := c.numberInCurrent(anchor); s != nil {
		return s, seq, nil
	}
	began := time.Now()
	opened, err := read(ctx, c, pb.NamespaceClient.OpenSession, &pb.OpenSessionRequest{Anchored: true})
	if err != nil {
		return nil, 0, err
	}
	s := &session{id: opened.Client, idle: time.Duration(opened.IdleMs) * time.Millisecond, opened: began}
	s.users.Store(2)
	seq := s.begin(anchor)
	if old := c.sessions.current.Swap(s); old != nil {
		c.release(old)
	}
	return s, seq, nil
}

// numberInCurrent returns nil if the session may soon expire, or if one more write would make it forget
// an unfinished one. That one carries on in the old session.
func (c *Client) numberInCurrent(anchor uint32) (*session, uint64) {
	s := c.sessions.current.Load()
	if s == nil || time.Since(s.opened)-time.Duration(s.touched.Load()) > s.idle/2 {
		return nil, 0
	}
	// If it is still current after this, it cannot have been closed.
	if s.users.Add(1); s == c.sessions.current.Load() {
		if seq := s.begin(anchor); seq != 0 {
			return s, seq
		}
	}
	c.release(s)
	return nil, 0
}

// begin returns 0 if the oldest unfinished write is too far behind.
func (s *session) begin(anchor uint32) (seq uint64) {
	for {
		count := s.begun.Load() + 1
		if count > s.settled.Load()+remembered {
			return 0
		}
		if s.begun.CompareAndSwap(count-1, count) {
			seq = count<<anchorBits | uint64(anchor)
			s.numbers[count%remembered].Store(seq)
			return seq
		}
	}
}

func (s *session) end(seq uint64) {
	s.numbers[seq>>anchorBits%remembered].Store(seq | finished)
	for oldest, hasFinished := s.oldest(); hasFinished; oldest, hasFinished = s.oldest() {
		s.settled.CompareAndSwap(oldest>>anchorBits-1, oldest>>anchorBits)
	}
}

// oldest returns the number of the first write that is not settled, or the least that it can have.
func (s *session) oldest() (seq uint64, hasFinished bool) {
	count := s.settled.Load() + 1
	if number := s.numbers[count%remembered].Load(); number&^finished>>anchorBits == count {
		return number &^ finished, number&finished != 0
	}
	return count << anchorBits, false
}

// identity names an unfinished write, and says which answers the cluster may forget by now.
func (s *session) identity(seq uint64) *pb.Identity {
	floor, _ := s.oldest()
	return &pb.Identity{Client: s.id, Seq: seq, Floor: floor, Remembered: remembered}
}

func (c *Client) release(s *session) {
	if s.users.Add(-1) == 0 {
		go s.closing.Do(func() { c.close(s) })
	}
}

// closeSession frees the present session, if there is one.
func (c *Client) closeSession() {
	if s := c.sessions.current.Load(); s != nil {
		c.close(s)
	}
}

// close makes a single attempt.
func (c *Client) close(s *session) {
	ctx, deadline := context.Background(), time.Now().Add(closeTimeout)
	request := &pb.CloseSessionRequest{Client: s.id}
	_, _, _ = attempt(ctx, deadline, c.gateway(c.turn.Load()), pb.NamespaceClient.CloseSession, request)
}

// finish closes a session that has been replaced, once its last write has finished.
func (c *Client) finish(s *session, seq uint64, began time.Time, err error) {
	s.end(seq)
	if at := int64(began.Sub(s.opened).Truncate(time.Millisecond)); err == nil && at > s.touched.Load() {
		s.touched.Store(at)
	}
	if errors.Is(err, ErrSessionExpired) && c.sessions.current.CompareAndSwap(s, nil) {
		c.release(s)
	}
	c.release(s)
}
