package gridlog

import (
	"context"
	"io"
	"math"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"gridlog/pb"
)

const (
	// A stream is opened after this many unary calls. So a client that makes few holds none of the
	// gateway's memory, and one that has been refused a stream does not ask again at once.
	callsBeforeSharing = 32
	// One thread of a gateway serves a stream. A link uses one more for so many calls in flight.
	callsForAStream = 512
	streamsOnALink  = 4
	// A message takes no more calls once it has this much, and a larger request goes by itself.
	// Together they stay within the limits of calls.proto.
	fullMessageBytes = 24 << 10
	// A call takes at most this much beside its request.
	callOverheadBytes = 48
)

// sharing puts one link's unary calls on a few streams.
type sharing struct {
	cluster    *cluster
	streams    [streamsOnALink]atomic.Pointer[sharedStream]
	unaryCalls atomic.Uint64
}

// intercept is a link's innermost interceptor, so the program's own still see each call.
func (l *link) intercept(
	ctx context.Context, method string, request, answer any,
	conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
) error {
	if !strings.HasPrefix(method, "/gridlog.") {
		return invoke(ctx, method, request, answer, conn, options...)
	}
	if call := sharedCallOf(ctx, method, request, options); call != nil {
		if s := l.sharing.stream(conn, l.calls.Load()); s != nil && s.make(ctx, call) {
			noteSent(ctx)
			return call.conclude(answer.(proto.Message), options)
		}
	}
	return invoke(l.sharing.cluster.naming(ctx), method, request, answer, conn, options...)
}

// stream returns nil if this call is to be a unary one.
func (all *sharing) stream(conn *grpc.ClientConn, inFlight int64) *sharedStream {
	slot := &all.streams[rand.N(min(1+inFlight/callsForAStream, streamsOnALink))]
	old := slot.Load()
	if old != nil && !old.hasEnded.Load() {
		return old
	}
	if all.unaryCalls.Add(1)%callsBeforeSharing != 0 {
		return nil
	}
	s := &sharedStream{cluster: all.cluster, unanswered: map[uint64]*sharedCall{}, hasQueued: make(chan struct{}, 1)}
	if slot.CompareAndSwap(old, s) {
		go func() { s.end(s.run(conn)) }()
	}
	return slot.Load()
}

type sharedCall struct {
	pb.Call
	deadline time.Time
	// mayHaveRun is guarded by the stream's mutex.
	mayHaveRun bool
	// done is closed once the fields below are final.
	done    chan struct{}
	outcome *pb.Outcome
	header  metadata.MD
	err     error
}

// sharedCallOf returns nil for a large call, and for one with headers or options of the program's own.
func sharedCallOf(ctx context.Context, method string, request any, options []grpc.CallOption) *sharedCall {
	_, hasHeaders := metadata.FromOutgoingContext(ctx)
	deadline, hasDeadline := ctx.Deadline()
	message, isMessage := request.(proto.Message)
	if hasHeaders || !hasDeadline || !isMessage || slices.ContainsFunc(options, needsOwnCall) {
		return nil
	}
	if proto.Size(message) > fullMessageBytes {
		return nil
	}
	encoded, err := proto.Marshal(message)
	if err != nil || ctx.Err() != nil {
		return nil
	}
	call := &sharedCall{deadline: deadline, done: make(chan struct{})}
	call.Method, call.Request = path.Base(method), encoded
	return call
}

func needsOwnCall(option grpc.CallOption) bool {
	switch option := option.(type) {
	case grpc.HeaderCallOption, grpc.TrailerCallOption, grpc.StaticMethodCallOption:
		return false
	case grpc.MaxRecvMsgSizeCallOption:
		return option.MaxRecvMsgSize != maxAnswerBytes
	}
	return true
}

// conclude gives what a unary call would have given.
func (c *sharedCall) conclude(answer proto.Message, options []grpc.CallOption) error {
	if c.err != nil {
		return c.err
	}
	for _, option := range options {
		if it, ok := option.(grpc.HeaderCallOption); ok {
			*it.HeaderAddr = c.header
		} else if it, ok := option.(grpc.TrailerCallOption); ok && c.outcome.Error != "" {
			*it.TrailerAddr = metadata.Pairs(errorTrailer, c.outcome.Error)
		}
	}
	if c.outcome.Error != "" {
		return status.Error(codes.Code(c.outcome.Code), c.outcome.Message)
	}
	return proto.Unmarshal(c.outcome.Response, answer)
}

// A sharedStream is one stream of calls.proto. Whoever takes a call out of unanswered finishes it.
type sharedStream struct {
	cluster *cluster

	mu         sync.Mutex
	lastID     uint64
	unanswered map[uint64]*sharedCall
	// queued holds the calls that are yet to be sent, and any that were given up before that.
	queued    []*sharedCall
	hasQueued chan struct{}
	hasEnded  atomic.Bool
}

// make waits for the call to finish. It returns false if it has not run, and never will on this stream.
func (s *sharedStream) make(ctx context.Context, call *sharedCall) bool {
	if !s.add(call) {
		return false
	}
	select {
	case <-call.done:
	case <-ctx.Done():
		if s.giveUp(call) {
			call.err = status.FromContextError(ctx.Err()).Err()
		} else {
			<-call.done
		}
	}
	return call.mayHaveRun
}

func (s *sharedStream) add(call *sharedCall) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.hasEnded.Load() {
		return false
	}
	s.lastID++
	call.Id, s.unanswered[s.lastID] = s.lastID, call
	if s.queued = append(s.queued, call); len(s.queued) == 1 && len(s.hasQueued) == 0 {
		s.hasQueued <- struct{}{}
	}
	return true
}

func (s *sharedStream) giveUp(call *sharedCall) (wasUnanswered bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, wasUnanswered = s.unanswered[call.Id]
	delete(s.unanswered, call.Id)
	return wasUnanswered
}

// run opens the stream and receives, until that fails. Nothing is being sent when it returns.
func (s *sharedStream) run(conn *grpc.ClientConn) error {
	var sender sync.WaitGroup
	defer sender.Wait()
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	stream, err := pb.NewCallsClient(conn).Share(ctx)
	if err != nil {
		return err
	}
	// Nothing is sent before the gateway has accepted the stream, so a refusal leaves no call in doubt.
	if _, err := stream.Recv(); err != nil {
		return err
	}
	header, _ := stream.Header()
	sender.Go(func() { s.send(ctx, stream) })
	for {
		responses, err := stream.Recv()
		if err != nil {
			return err
		}
		if responses.Log != "" && len(header.Get(logHeader)) == 0 {
			header = metadata.Join(header, metadata.Pairs(logHeader, responses.Log))
		}
		for _, advice := range responses.Anchors {
			s.cluster.anchors.learn(advice)
		}
		for _, call := range s.match(responses.Outcomes) {
			call.header = header
			close(call.done)
		}
	}
}

// match gives each outcome to its call, and returns those calls.
func (s *sharedStream) match(outcomes []*pb.Outcome) []*sharedCall {
	calls := make([]*sharedCall, 0, len(outcomes))
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, outcome := range outcomes {
		if call := s.unanswered[outcome.Id]; call != nil {
			delete(s.unanswered, outcome.Id)
			call.outcome, calls = outcome, append(calls, call)
		}
	}
	return calls
}

// send never waits for more calls. A message has those that came while the last was being sent.
func (s *sharedStream) send(ctx context.Context, stream pb.Calls_ShareClient) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.hasQueued:
		}
		for calls := s.takeQueued(); len(calls) > 0; calls = s.takeQueued() {
			if stream.Send(&pb.Requests{Calls: calls, Log: s.cluster.logName()}) != nil {
				s.noteUnsent(calls)
				return
			}
		}
	}
}

func (s *sharedStream) takeQueued() []*pb.Call {
	now, bytes := time.Now(), 0
	s.mu.Lock()
	defer s.mu.Unlock()
	calls := make([]*pb.Call, 0, min(len(s.queued), fullMessageBytes/callOverheadBytes))
	for len(s.queued) > 0 && bytes < fullMessageBytes {
		call := s.queued[0]
		s.queued[0], s.queued = nil, s.queued[1:]
		if s.unanswered[call.Id] != nil {
			call.mayHaveRun = true
			call.TimeoutMs = uint32(min(max(call.deadline.Sub(now).Milliseconds(), 1), math.MaxUint32))
			calls, bytes = append(calls, &call.Call), bytes+callOverheadBytes+len(call.Request)
		}
	}
	return calls
}

func (s *sharedStream) noteUnsent(calls []*pb.Call) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, it := range calls {
		if call := s.unanswered[it.Id]; call != nil {
			call.mayHaveRun = false
		}
	}
}

// end finishes every call. A gateway that ends a stream without an error has answered all that it ran.
func (s *sharedStream) end(why error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.hasEnded.Store(true)
	err := status.Errorf(codes.Unavailable, "the stream of calls broke: %v", why)
	for _, call := range s.unanswered {
		call.err, call.mayHaveRun = err, call.mayHaveRun && why != io.EOF
		close(call.done)
	}
	s.unanswered, s.queued = nil, nil
}
