package gridlog

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
)

// An attemptContext is the context of one attempt, and collects what becomes known of it.
//
// It is like that of [context.WithDeadline], but makes a timer only if somebody waits for it. A
// shared stream does not, since it has one timer for all its calls.
type attemptContext struct {
	parent context.Context
	// deadline is no later than the parent's.
	deadline time.Time

	timing sync.Once
	timed  atomic.Pointer[timedContext]

	// wasSent is set once the request has been handed to a connection.
	wasSent atomic.Bool
	// wasShared is set if that was by way of a shared stream.
	wasShared       atomic.Bool
	header, trailer metadata.MD
	options         [2]grpc.CallOption
}

type timedContext struct {
	context.Context
	cancel context.CancelFunc
}

// ended takes the place of the timer of an attempt that has ended without one.
var ended = func() *timedContext {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return &timedContext{ctx, func() {}}
}()

type attemptKey struct{}

// freeAttempts has contexts that neither gRPC nor the program has seen.
var freeAttempts = sync.Pool{New: func() any { return new(attemptContext) }}

// beginAttempt returns a context that must be given to end.
func beginAttempt(parent context.Context, deadline time.Time) *attemptContext {
	a := freeAttempts.Get().(*attemptContext)
	*a = attemptContext{parent: parent, deadline: deadline}
	a.options = [...]grpc.CallOption{grpc.Header(&a.header), grpc.Trailer(&a.trailer)}
	return a
}

// attemptOf returns nil unless ctx is that of an attempt, or is derived from one.
func attemptOf(ctx context.Context) *attemptContext {
	a, _ := ctx.Value(attemptKey{}).(*attemptContext)
	return a
}

func (a *attemptContext) end() {
	a.timing.Do(func() { a.timed.Store(ended) })
	a.timed.Load().cancel()
}

func (a *attemptContext) withTimer() context.Context {
	a.timing.Do(func() {
		ctx, cancel := context.WithDeadline(a.parent, a.deadline)
		a.timed.Store(&timedContext{ctx, cancel})
	})
	return a.timed.Load()
}

func (a *attemptContext) Deadline() (time.Time, bool) { return a.deadline, true }
func (a *attemptContext) Done() <-chan struct{}       { return a.withTimer().Done() }
func (a *attemptContext) Err() error                  { return a.withTimer().Err() }

func (a *attemptContext) Value(key any) any {
	if key == (attemptKey{}) {
		return a
	}
	if timed := a.timed.Load(); timed != nil && timed != ended {
		return timed.Value(key)
	}
	return a.parent.Value(key)
}

// withoutTimer returns a context that ends when ctx does, but perhaps not at its deadline.
func withoutTimer(ctx context.Context) context.Context {
	if a, ok := ctx.(*attemptContext); ok {
		return a.parent
	}
	return ctx
}
