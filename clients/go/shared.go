package gridlog

import (
	"context"
	"io"
	"math"
	"math/rand/v2"
	"path"
	"runtime"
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
	// A stream looks for calls whose time has run out at most this often.
	expiryPeriod = 5 * time.Millisecond
)

// sharing puts one link's unary calls on a few streams.
type sharing struct {
	cluster    *cluster
	isPrivate  bool
	streams    [streamsOnALink]atomic.Pointer[sharedStream]
	unaryCalls atomic.Uint64
}

// Invoke leaves out gRPC's chain of interceptors if the program has none, since it allocates for each call.
func (l *link) Invoke(ctx context.Context, method string, request, answer any, options ...grpc.CallOption) error {
	if l.sharing.isPrivate {
		return l.intercept(ctx, method, request, answer, l.ClientConn, grpc.Invoke, options...)
	}
	return l.ClientConn.Invoke(ctx, method, request, answer, options...)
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
		defer call.free()
		if s := l.sharing.stream(conn, l.calls.Load()); s != nil && s.make(ctx, call) {
			if a := attemptOf(ctx); a != nil {
				a.wasSent.Store(true)
				a.wasShared.Store(true)
			}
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
	s := &sharedStream{sharing: all, unanswered: map[uint64]*sharedCall{}, hasQueued: make(chan struct{}, 1)}
	if slot.CompareAndSwap(old, s) {
		go func() { s.end(s.run(conn)) }()
	}
	return slot.Load()
}

type sharedCall struct {
	id       uint64
	method   string
	request  []byte
	deadline time.Time
	// mayHaveRun is guarded by the stream's mutex.
	mayHaveRun bool
	// done gets an item once the fields below are final.
	done     chan struct{}
	response []byte
	// failure is nil, or has no Error, unless the gateway has failed the call.
	failure *pb.Outcome
	header  metadata.MD
	err     error
}

// The collector would otherwise take most of a busy client's time.
var freeCalls = sync.Pool{New: func() any { return &sharedCall{done: make(chan struct{}, 1)} }}

func encodedCall(request proto.Message) (call *sharedCall, err error) {
	call = freeCalls.Get().(*sharedCall)
	call.request, err = proto.MarshalOptions{}.MarshalAppend(call.request, request)
	return call, err
}

// free takes back a call that no stream has.
func (c *sharedCall) free() {
	if len(c.request)+len(c.response) <= fullMessageBytes {
		*c = sharedCall{request: c.request[:0], response: c.response[:0], done: c.done}
		freeCalls.Put(c)
	}
}

// sharedCallOf returns nil for a large call, and for one with headers or options of the program's own.
func sharedCallOf(ctx context.Context, method string, request any, options []grpc.CallOption) *sharedCall {
	_, hasHeaders := metadata.FromOutgoingContext(ctx)
	deadline, hasDeadline := ctx.Deadline()
	message, isMessage := request.(proto.Message)
	if hasHeaders || !hasDeadline || !isMessage || slices.ContainsFunc(options, needsOwnCall) {
		return nil
	}
	call, err := encodedCall(message)
	if err != nil || len(call.request) > fullMessageBytes || withoutTimer(ctx).Err() != nil {
		return nil
	}
	call.method, call.deadline = path.Base(method), deadline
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
		} else if it, ok := option.(grpc.TrailerCallOption); ok && c.failure.GetError() != "" {
			*it.TrailerAddr = metadata.Pairs(errorTrailer, c.failure.Error)
		}
	}
	if c.failure.GetError() != "" {
		return status.Error(codes.Code(c.failure.Code), c.failure.Message)
	}
	return proto.Unmarshal(c.response, answer)
}

// A sharedStream is one stream of calls.proto. Whoever takes a call out of unanswered finishes it.
type sharedStream struct {
	*sharing
	// outgoing is the sender's memory for one message.
	outgoing outgoing

	mu         sync.Mutex
	lastID     uint64
	unanswered map[uint64]*sharedCall
	// queued holds the IDs of the calls that are yet to be sent, and any that were given up before that.
	queued    []uint64
	hasQueued chan struct{}
	hasEnded  atomic.Bool
	// expiry is nil, or is set for expiresAt. That is no later than any call's deadline, but for expiryPeriod.
	expiry    *time.Timer
	expiresAt time.Time
}

type outgoing struct {
	calls    []*pb.Call
	requests []byte
}

// make waits for the call to finish. It returns false if it has not run, and never will on this stream.
func (s *sharedStream) make(ctx context.Context, call *sharedCall) bool {
	if !s.add(call) {
		return false
	}
	if ctx = withoutTimer(ctx); ctx.Done() == nil {
		<-call.done
		return call.mayHaveRun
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
	call.id, s.unanswered[s.lastID] = s.lastID, call
	s.expireBy(call.deadline)
	if s.queued = append(s.queued, call.id); len(s.queued) == 1 && len(s.hasQueued) == 0 {
		s.hasQueued <- struct{}{}
	}
	return true
}

func (s *sharedStream) giveUp(call *sharedCall) (wasUnanswered bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, wasUnanswered = s.unanswered[call.id]
	delete(s.unanswered, call.id)
	return wasUnanswered
}

func (s *sharedStream) expireBy(deadline time.Time) {
	if s.expiry == nil {
		s.expiry, s.expiresAt = time.AfterFunc(max(time.Until(deadline), expiryPeriod), s.expire), deadline
	} else if deadline.Before(s.expiresAt) && time.Until(s.expiresAt) > expiryPeriod {
		s.expiresAt = deadline
		s.expiry.Reset(max(time.Until(deadline), expiryPeriod))
	}
}

// expire finishes the calls whose time has run out.
func (s *sharedStream) expire() {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	s.expiry = nil
	for id, call := range s.unanswered {
		if call.deadline.After(now) {
			s.expireBy(call.deadline)
			continue
		}
		delete(s.unanswered, id)
		call.err = status.FromContextError(context.DeadlineExceeded).Err()
		call.done <- struct{}{}
	}
}

// run opens the stream and receives, until that fails. Nothing is being sent when it returns.
func (s *sharedStream) run(conn *grpc.ClientConn) error {
	var sender sync.WaitGroup
	defer sender.Wait()
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	stream, err := pb.NewCallsClient(conn).Share(ctx, grpc.ForceCodecV2(newSharedCodec()))
	if err != nil {
		return err
	}
	// Nothing is sent before the gateway has accepted the stream, so a refusal leaves no call in doubt.
	if _, err := stream.Recv(); err != nil {
		return err
	}
	header, _ := stream.Header()
	sender.Go(func() { s.send(ctx, stream) })
	var answered []*sharedCall
	for received := new(responses); ; {
		if err := stream.RecvMsg(received); err != nil {
			return err
		}
		if received.rest.Log != "" && len(header[logHeader]) == 0 {
			header = metadata.Join(header, metadata.Pairs(logHeader, received.rest.Log))
		}
		for _, advice := range received.rest.Anchors {
			s.cluster.anchors.learn(advice)
		}
		answered = s.match(received.outcomes, answered[:0])
		for _, call := range answered {
			call.header = header
			call.done <- struct{}{}
		}
	}
}

// match gives each outcome to its call, and appends those calls.
func (s *sharedStream) match(outcomes []outcome, calls []*sharedCall) []*sharedCall {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, outcome := range outcomes {
		if call := s.unanswered[outcome.id]; call != nil {
			delete(s.unanswered, outcome.id)
			call.response, call.failure = append(call.response, outcome.response...), outcome.failure
			calls = append(calls, call)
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
		// Go runs a goroutine that has just been woken before all others, so without this each
		// message would have one call, even while thousands of callers are ready to add theirs.
		runtime.Gosched()
		for calls := s.takeQueued(); len(calls) > 0; calls = s.takeQueued() {
			if stream.Send(&pb.Requests{Calls: calls, Log: s.cluster.logName()}) != nil {
				s.noteUnsent(calls)
				return
			}
		}
	}
}

// takeQueued returns copies, since a call that is given up is freed at once.
func (s *sharedStream) takeQueued() []*pb.Call {
	if !s.isPrivate {
		// A stats handler may have kept the last message.
		s.outgoing = outgoing{}
	}
	out, count, now := &s.outgoing, 0, time.Now()
	out.requests = out.requests[:0]
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.queued) > 0 && count*callOverheadBytes+len(out.requests) < fullMessageBytes {
		if call := s.unanswered[s.queued[0]]; call != nil {
			if count == len(out.calls) {
				out.calls = append(out.calls, new(pb.Call))
			}
			it, start := out.calls[count], len(out.requests)
			call.mayHaveRun, out.requests = true, append(out.requests, call.request...)
			it.Id, it.Method, it.Request = call.id, call.method, out.requests[start:]
			it.TimeoutMs = uint32(min(max(call.deadline.Sub(now).Milliseconds(), 1), math.MaxUint32))
			count++
		}
		s.queued = s.queued[1:]
	}
	return out.calls[:count]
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
		call.done <- struct{}{}
	}
	s.unanswered, s.queued = nil, nil
}
