package gridlog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"gridlog/pb"
)

const (
	errorTrailer = "gridlog-error"
	// A gateway allows 1,024 streams on a connection, and one that has just ended may still count.
	watchesOnALink = 512
)

type gateway struct {
	address string
	options []grpc.DialOption
	cluster *cluster
	// isPrivate is set if the program gave no options, and so has no interceptor or handler that sees calls.
	isPrivate bool
	// A write to a dead gateway would be in doubt, so one that has failed is checked first.
	answering atomic.Bool

	mu sync.RWMutex
	// checking is the health check that is in flight, if there is one.
	checking *healthCheck
	// checkTimeout is that of the next one, if the last ran out of time.
	checkTimeout time.Duration
	current      *link
	// watching takes new watches, which would otherwise leave no stream for other calls. It may be nil.
	watching *link
	// links holds those two, and those that have been replaced and still have calls.
	links    map[*link]bool
	isClosed bool
	// redialing has the options that every link gets once one has been replaced.
	redialing []grpc.DialOption
}

// A link is one connection to a gateway.
type link struct {
	*grpc.ClientConn
	madeAt  time.Time
	calls   atomic.Int64
	sharing sharing
	stubs   pb.NamespaceClient
}

func dial(address string, options []grpc.DialOption, isPrivate bool, cluster *cluster) (g *gateway, err error) {
	g = &gateway{address: address, options: options, isPrivate: isPrivate, cluster: cluster, links: map[*link]bool{}}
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
	l = &link{madeAt: time.Now(), sharing: sharing{cluster: g.cluster, isPrivate: g.isPrivate}}
	innermost := []grpc.DialOption{grpc.WithChainStreamInterceptor(naming)}
	if !g.isPrivate {
		innermost = append(innermost, grpc.WithChainUnaryInterceptor(l.intercept))
	}
	if l.ClientConn, err = grpc.NewClient(g.address, slices.Concat(g.redialing, g.options, innermost)...); err != nil {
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
	g.closeIfUnused(l)
}

// closeIfUnused needs mu to be held.
func (g *gateway) closeIfUnused(l *link) {
	if l != nil && !g.isClosed && l.calls.Load() == 0 && l != g.current && l != g.watching {
		delete(g.links, l)
		// gRPC waits for seconds if the connection has gone silent with bytes still to send.
		go l.Close()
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
	// A name may stand for several gateways, of which the first may be bad.
	g.redialing = []grpc.DialOption{
		grpc.WithDefaultServiceConfig(`{"loadBalancingConfig": [{"pick_first": {"shuffleAddressList": true}}]}`),
	}
	// The same address and options have been accepted before.
	if next, err := g.newLink(); err == nil {
		watching := g.watching
		g.current, g.watching = next, nil
		g.closeIfUnused(watching)
	}
}

func (g *gateway) close() (err error) {
	g.mu.Lock()
	g.isClosed = true
	links := maps.Clone(g.links)
	g.mu.Unlock()
	for l := range links {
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
		// The write may have failed for its anchor.
		g.cluster.anchors.learnFrom(trailer)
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
	g.cluster.anchors.learnFrom(trailer)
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
