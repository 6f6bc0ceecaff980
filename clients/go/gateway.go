package gridlog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	health "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"gridlog/pb"
)

const (
	errorTrailer = "gridlog-error"
	// A gateway from before release 0.2.0 does not know this service. It would skip the guards and the
	// other fields that it does not know, so it must be sent nothing.
	checkedService = "gridlog.v1.Streams"
	// A gateway allows 1,024 streams on a connection, and one that has just ended may still count.
	watchesOnALink = 512
	// Other calls wait for what these find out, since thousands may need a check at the same moment.
	checksAtOnce = 8
)

type gateway struct {
	address string
	options []grpc.DialOption
	cluster *cluster
	// isPrivate is set if the program gave no options, and so has no interceptor or handler that sees calls.
	isPrivate bool
	// A write to a dead gateway would be in doubt, so one that has failed is checked first.
	answering atomic.Bool
	// checking has an item for each check that is in flight.
	checking chan struct{}

	mu      sync.RWMutex
	current *link
	// watching takes new watches, which would otherwise leave no stream for other calls. It may be nil.
	watching *link
	// links holds those two, and those that have been replaced and still have calls.
	links    map[*link]bool
	isClosed bool
}

// A link is one connection to a gateway.
type link struct {
	*grpc.ClientConn
	calls   atomic.Int64
	sharing sharing
	stubs   pb.NamespaceClient
}

func dial(address string, options []grpc.DialOption, isPrivate bool, cluster *cluster) (g *gateway, err error) {
	g = &gateway{address: address, options: options, isPrivate: isPrivate, cluster: cluster, links: map[*link]bool{}}
	g.checking = make(chan struct{}, checksAtOnce)
	g.current, err = g.newLink()
	return g, err
}

// newLink adds a link on which every call but a health check names the cluster.
func (g *gateway) newLink() (l *link, err error) {
	naming := func(
		ctx context.Context, description *grpc.StreamDesc, conn *grpc.ClientConn,
		method string, open grpc.Streamer, options ...grpc.CallOption,
	) (grpc.ClientStream, error) {
		return open(g.cluster.naming(ctx), description, conn, method, options...)
	}
	l = &link{sharing: sharing{cluster: g.cluster, isPrivate: g.isPrivate}}
	innermost := []grpc.DialOption{grpc.WithChainStreamInterceptor(naming)}
	if !g.isPrivate {
		innermost = append(innermost, grpc.WithChainUnaryInterceptor(l.intercept))
	}
	if l.ClientConn, err = grpc.NewClient(g.address, slices.Concat(g.options, innermost)...); err != nil {
		return nil, err
	}
	l.stubs, g.links[l] = stubsOf(l), true
	return l, nil
}

// borrow returns the current link. Only closing the client closes it before it is given back.
func (g *gateway) borrow() *link {
	g.mu.RLock()
	defer g.mu.RUnlock()
	g.current.calls.Add(1)
	return g.current
}

func (g *gateway) giveBack(l *link) {
	if l.calls.Add(-1) > 0 {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if l.calls.Load() == 0 && l != g.current && l != g.watching {
		delete(g.links, l)
		l.Close()
	}
}

// borrowForWatch is like borrow, but returns a link that carries only watches and has room for one more.
func (g *gateway) borrowForWatch() (*link, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.isClosed {
		return nil, errClosed
	}
	if g.watching == nil || g.watching.calls.Load() >= watchesOnALink {
		l, err := g.newLink()
		if err != nil {
			return nil, err
		}
		g.watching = l
	}
	g.watching.calls.Add(1)
	return g.watching, nil
}

// retire keeps new watches off a borrowed link that may be dead.
func (g *gateway) retire(l *link) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if l == g.watching {
		g.watching = nil
	}
}

// replace leaves a borrowed link for a new one, unless another call has already.
func (g *gateway) replace(l *link) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if l != g.current || g.isClosed {
		return
	}
	// The same address and options have been accepted before.
	if next, err := g.newLink(); err == nil {
		g.current = next
	}
}

func (g *gateway) close() (err error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.isClosed = true
	for l := range g.links {
		err = errors.Join(err, l.Close())
	}
	return err
}

// rpc is a method of [pb.NamespaceClient], as a method expression.
type rpc[Q, A any] func(pb.NamespaceClient, context.Context, Q, ...grpc.CallOption) (A, error)

// attempt makes one call. On failure, the Code is what is known of this attempt alone.
func attempt[Q, A any](ctx context.Context, deadline time.Time, g *gateway, method rpc[Q, A], request Q) (A, Code, error) {
	var none A
	if code, why := g.check(ctx, deadline); why != nil {
		return none, code, why
	}
	l := g.borrow()
	defer g.giveBack(l)
	a := beginAttempt(ctx, deadline)
	defer func() {
		if a.end(); g.isPrivate && a.wasShared.Load() {
			freeAttempts.Put(a)
		}
	}()
	answer, err := method(l.stubs, a, request, a.options[:]...)
	// Only a gateway of this cluster accepts a shared stream.
	if err == nil && a.wasShared.Load() && g.cluster.logName() != "" {
		return answer, "", nil
	}
	if why := g.examine(a.header, a.trailer, err); why != nil {
		return none, ErrOtherCluster, why
	}
	if err == nil {
		return answer, "", nil
	}
	code, why := g.verdict(l, a.trailer, err, a.wasSent.Load())
	return none, code, why
}

// examine says why an answer, or an error that would end a call, is not of this client's cluster.
func (g *gateway) examine(header, trailer metadata.MD, err error) error {
	// After a passing failure, the next call begins with a health check.
	if names := trailer.Get(errorTrailer); err != nil && (len(names) == 0 || Code(names[0]).isPassing()) {
		return nil
	}
	id := clusterIn(header)
	if id == "" && err != nil {
		id = clusterIn(trailer)
	}
	if !g.cluster.isOwn(id) {
		return g.servesOther(id)
	}
	g.cluster.noteLog(header, trailer)
	g.cluster.anchors.learnFrom(header)
	return nil
}

func (g *gateway) servesOther(id string) error {
	return fmt.Errorf("%s serves another cluster, %s", g.address, cmp.Or(id, "unnamed"))
}

func (g *gateway) verdict(l *link, trailer metadata.MD, err error, wasSent bool) (Code, error) {
	failure := status.Convert(err)
	if names := trailer.Get(errorTrailer); len(names) == 1 {
		if Code(names[0]) != ErrOtherCluster {
			g.cluster.refusals.Add(1)
		}
		return Code(names[0]), errors.New(strings.TrimPrefix(failure.Message(), names[0]+": "))
	}
	if !wasSent {
		return l.notSent(err)
	}
	// A gateway says this of a request that is too large to read, and nothing else does.
	if failure.Code() == codes.OutOfRange {
		return ErrInvalid, err
	}
	return ErrUnknown, fmt.Errorf("%s: %w", g.address, err)
}

// check asks a gateway that is new, or has failed, whether it serves and for which cluster.
func (g *gateway) check(ctx context.Context, deadline time.Time) (Code, error) {
	if g.answering.Load() {
		return "", nil
	}
	a := beginAttempt(ctx, deadline)
	defer a.end()
	select {
	case g.checking <- struct{}{}:
		defer func() { <-g.checking }()
	case <-a.Done():
		return ErrUnavailable, fmt.Errorf("%s has not answered a health check", g.address)
	}
	if g.answering.Load() {
		return "", nil
	}
	l := g.borrow()
	defer g.giveBack(l)
	report, err := health.NewHealthClient(l).Check(a, &health.HealthCheckRequest{Service: checkedService}, a.options[:]...)
	isServing, id := report.GetStatus() == health.HealthCheckResponse_SERVING, clusterIn(a.header)
	switch {
	case status.Code(err) == codes.NotFound:
		return ErrOtherCluster, fmt.Errorf("%s is older than release 0.2.0, and would ignore guards and data: upgrade it", g.address)
	case err != nil && !a.wasSent.Load():
		return l.notSent(err)
	case err != nil:
		// The network may have forgotten the connection, and the kernel takes minutes to notice.
		if status.Code(err) == codes.DeadlineExceeded {
			g.replace(l)
		}
		return ErrUnavailable, fmt.Errorf("%s: %w", g.address, err)
	case (isServing || g.cluster.id.Load() != nil) && !g.cluster.isOwn(id):
		return ErrOtherCluster, g.servesOther(id)
	case !isServing:
		g.cluster.refusals.Add(1)
		return ErrUnavailable, fmt.Errorf("%s is stopping, or cut off from the cluster", g.address)
	}
	g.answering.Store(true)
	return "", nil
}
