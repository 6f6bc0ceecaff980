package gridlog_test

import (
	"context"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"gridlog"
	"gridlog/pb"
)

// spanning has entries on both sides of a split at "m", so that two partitions import them.
func spanning() (entries []*pb.NewEntry) {
	for _, name := range []string{"a", "x", "b", "y"} {
		entries = append(entries, &pb.NewEntry{Directory: "/acme", Name: name, Kind: pb.Kind_KIND_FILE})
	}
	return entries
}

type importAttempt struct {
	seq      uint64
	timeLeft time.Duration
}

// interceptingImports records each attempt, and lets first take the place of the first.
func interceptingImports(attempts *[]importAttempt, first func(send func() error, trailer *metadata.MD) error) grpc.DialOption {
	return grpc.WithUnaryInterceptor(func(
		ctx context.Context, method string, request, answer any,
		conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
	) error {
		send := func() error { return invoke(ctx, method, request, answer, conn, options...) }
		q, isImport := request.(*pb.ImportRequest)
		if !isImport {
			return send()
		}
		deadline, _ := ctx.Deadline()
		*attempts = append(*attempts, importAttempt{q.Identity.Seq, time.Until(deadline)})
		for _, option := range options {
			if trailer, ok := option.(grpc.TrailerCallOption); ok && len(*attempts) == 1 {
				return first(send, trailer.TrailerAddr)
			}
		}
		return send()
	})
}

func TestAnImportWhoseAnswerIsLostDoesNotRunAgain(t *testing.T) {
	c := start(t)
	c.run("split", "/acme", "--at", "m")
	files := c.client(interceptingImports(new([]importAttempt), func(send func() error, _ *metadata.MD) error {
		check(t, send())
		c.run("rm", "/acme/x")
		return status.Error(codes.Unavailable, "the connection broke")
	}))
	equal(t, must(files.Import(t.Context(), "/acme", spanning()))(t).Created, 4)
	fails(t, failure(files.Stat(t.Context(), "/acme/x")), gridlog.ErrNotFound)
}

func TestARefusedImportGetsANewNumberAndAllTheTime(t *testing.T) {
	c := start(t)
	c.run("split", "/acme", "--at", "m")
	var attempts []importAttempt
	files := c.client(interceptingImports(&attempts, func(_ func() error, trailer *metadata.MD) error {
		*trailer = metadata.Pairs("gridlog-error", "overloaded")
		return status.Error(codes.Unavailable, "it is too wide")
	}))
	equal(t, must(files.Import(t.Context(), "/acme", spanning()))(t).Created, 4)
	equal(t, attempts[0].seq != attempts[1].seq, true)
	equal(t, attempts[0].timeLeft > long/4, true)
}
