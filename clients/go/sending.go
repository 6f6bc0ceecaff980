package gridlog

import (
	"context"
	"errors"
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/stats"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

// A gateway reads no request that is larger.
const maxRequestBytes = 1 << 20

// A localError is a failure inside this process, before anything was sent. Every further attempt
// would meet it too.
type localError struct{ error }

var errClosed = localError{errors.New("the client is closed")}

// checkSendable refuses a request that could not be sent, before it is given a sequence number.
func checkSendable(ctx context.Context, request proto.Message) error {
	if err := ctx.Err(); err != nil {
		return fmt.Errorf("%w (%w)", ErrUnavailable.because("the request was not sent"), err)
	}
	call, err := encodedCall(request)
	if err != nil {
		return ErrInvalid.because(err)
	}
	defer call.free()
	if len(call.request) > maxRequestBytes {
		return ErrInvalid.because("the request is over 1 MiB long")
	}
	return nil
}

// notSent classifies the failure of an attempt whose request never left this process.
func (l *link) notSent(err error) (Code, error) {
	if l.GetState() == connectivity.Shutdown {
		return ErrUnavailable, errClosed
	}
	// These are how gRPC reports a bad header, a failure to encode, or its own limit on size.
	if code := status.Code(err); code == codes.Internal || code == codes.ResourceExhausted {
		return ErrInvalid, localError{err}
	}
	return ErrUnavailable, fmt.Errorf("%s: %w", l.Target(), err)
}

// sendTracker learns from gRPC whether a call's request was handed to a connection. A status code
// cannot tell: the same ones come from this process, from the network and from the gateway.
type sendTracker struct{}

func (sendTracker) HandleRPC(ctx context.Context, event stats.RPCStats) {
	if _, isRequest := event.(*stats.OutPayload); isRequest {
		if a := attemptOf(ctx); a != nil {
			a.wasSent.Store(true)
		}
	}
}

func (sendTracker) TagRPC(ctx context.Context, _ *stats.RPCTagInfo) context.Context   { return ctx }
func (sendTracker) TagConn(ctx context.Context, _ *stats.ConnTagInfo) context.Context { return ctx }
func (sendTracker) HandleConn(context.Context, stats.ConnStats)                       {}
