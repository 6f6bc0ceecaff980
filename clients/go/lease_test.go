package gridlog_test

import (
	"context"
	"path"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"gridlog"
)

// No renewal comes in time to correct what the lease believes.
const longTerm = 10 * long

// afterEach calls then when the cluster has run such a write, and its caller does not yet know.
// An error from then takes the answer's place.
func afterEach(name string, then func() error) grpc.DialOption {
	return grpc.WithChainUnaryInterceptor(func(
		ctx context.Context, method string, request, answer any,
		conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
	) error {
		if err := invoke(ctx, method, request, answer, conn, options...); err != nil || path.Base(method) != name {
			return err
		}
		return then()
	})
}

// losingTheAnswer gives a context for one call, and a hook that leaves that call in doubt.
func losingTheAnswer(t *testing.T) (context.Context, func() error) {
	ctx, cancel := context.WithCancel(t.Context())
	return ctx, func() error {
		cancel()
		return status.Error(codes.Unavailable, "the connection broke")
	}
}

func TestALeaseEndsWithTheFileThatItsClientDeletesOrReplaces(t *testing.T) {
	var meanwhile func() error
	ctx, files := t.Context(), start(t).client(afterEach("Delete", func() error { return meanwhile() }))
	for _, name := range []string{"a", "b", "c", "t"} {
		must(files.Create(ctx, "/acme/"+name, none))(t)
	}
	lease := must(files.Acquire(ctx, "/acme/a", longTerm))(t)
	fails(t, files.Rename(ctx, "/acme/t", "/acme/a", gridlog.RenameOptions{ToToken: lease.Token}), gridlog.ErrExists)
	replace := gridlog.RenameOptions{Replace: true, ToToken: lease.Token}
	check(t, files.Rename(ctx, "/acme/a", "/acme/a", replace))
	equal(t, lease.Held(), true)
	check(t, files.Rename(lease.Context(), "/acme/t", "/acme/a", replace))
	equal(t, lease.Held(), false)
	fails(t, context.Cause(lease.Context()), gridlog.ErrLeaseLost)
	check(t, lease.Release(ctx))

	lease = must(files.Acquire(ctx, "/acme/b", longTerm))(t)
	meanwhile = func() error {
		equal(t, lease.Held(), false)
		return nil
	}
	check(t, files.Delete(ctx, "/acme/b", gridlog.If{Token: lease.Token}))
	equal(t, lease.Held(), false)
	check(t, lease.Release(ctx))

	lease = must(files.Acquire(ctx, "/acme/c", longTerm))(t)
	ctx, meanwhile = losingTheAnswer(t)
	fails(t, files.Delete(ctx, "/acme/c", gridlog.If{Token: lease.Token}), gridlog.ErrUnknown)
	equal(t, lease.Held(), false)
}

func TestALeaseFollowsItsClientsRenames(t *testing.T) {
	var renewals atomic.Int64
	nothing := func() error { return nil }
	ctx, meanwhile := t.Context(), nothing
	files := start(t).client(
		afterEach("Rename", func() error { return meanwhile() }),
		afterEach("LeaseRenew", func() error { renewals.Add(1); return nil }),
	)
	isLeased := func(path string) bool { return must(files.Stat(ctx, path))(t).Lease != nil }
	must(files.Mkdir(ctx, "/acme/d", none))(t)
	for _, name := range []string{"t", "taken", "dd"} {
		must(files.Create(ctx, "/acme/"+name, none))(t)
	}
	beside := must(files.Acquire(ctx, "/acme/dd", longTerm))(t)
	lease := must(files.Acquire(ctx, "/acme/t", 5*time.Second))(t)
	fails(t, files.Rename(ctx, "/acme/t", "/acme/taken", gridlog.RenameOptions{Token: lease.Token}), gridlog.ErrExists)
	check(t, files.Rename(ctx, "/acme/t", "/acme/d/b", gridlog.RenameOptions{Token: lease.Token}))
	check(t, files.Rename(ctx, "/acme/d", "/acme/e", gridlog.RenameOptions{}))
	before := renewals.Load()
	eventually(t, func() bool { return renewals.Load() > before || lease.Context().Err() != nil })
	equal(t, lease.Held(), true)
	check(t, lease.Release(ctx))
	check(t, beside.Release(ctx))
	equal(t, isLeased("/acme/e/b"), false)

	// A release, like a renewal, finds the file while the rename's answer is on its way.
	lease = must(files.Acquire(ctx, "/acme/e/b", longTerm))(t)
	meanwhile = func() error {
		meanwhile = nothing
		check(t, lease.Release(ctx))
		return nil
	}
	check(t, files.Rename(ctx, "/acme/e/b", "/acme/e/c", gridlog.RenameOptions{Token: lease.Token}))
	equal(t, isLeased("/acme/e/c"), false)

	lease = must(files.Acquire(ctx, "/acme/e/c", longTerm))(t)
	var inDoubt context.Context
	inDoubt, meanwhile = losingTheAnswer(t)
	fails(t, files.Rename(inDoubt, "/acme/e", "/acme/f", gridlog.RenameOptions{}), gridlog.ErrUnknown)
	equal(t, lease.Held(), true)
	check(t, lease.Release(ctx))
	equal(t, isLeased("/acme/f/c"), false)
}

func TestALeasesContextEndsWhileItsRenewalIsHeldUp(t *testing.T) {
	files := start(t).client(afterEach("LeaseRenew", func() error {
		<-t.Context().Done()
		return nil
	}))
	must(files.Create(t.Context(), file, none))(t)
	lease := must(files.Acquire(t.Context(), file, time.Second))(t)
	eventually(t, func() bool { return lease.Context().Err() != nil })
	fails(t, context.Cause(lease.Context()), gridlog.ErrLeaseLost)
}
