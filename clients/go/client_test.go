package gridlog_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"gridlog"
	"gridlog/pb"
)

const file = "/acme/file"

var (
	none   gridlog.Attrs
	always gridlog.If
)

func fails(t *testing.T, err error, want gridlog.Code) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Fatalf("got %v, want %v", err, want)
	}
}

func failure[T any](_ T, err error) error { return err }

// losingAnswers lets each SetAttr run, and then loses its answer if lose says so.
func losingAnswers(lose func(*pb.SetAttrRequest) bool) grpc.DialOption {
	return grpc.WithUnaryInterceptor(func(
		ctx context.Context, method string, request, answer any,
		conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
	) error {
		err := invoke(ctx, method, request, answer, conn, options...)
		if q, ok := request.(*pb.SetAttrRequest); ok && err == nil && lose(q) {
			return status.Error(codes.Unavailable, "the connection broke")
		}
		return err
	})
}

func TestOperationsAnswerOrFailWithTypedErrors(t *testing.T) {
	ctx, files := t.Context(), start(t).client()
	must(files.Mkdir(ctx, "/acme/d", none))(t)
	id := must(files.Create(ctx, file, gridlog.Attrs{Size: proto.Uint64(7)}))(t)
	fails(t, failure(files.Create(ctx, file, none)), gridlog.ErrExists)
	fails(t, files.Delete(ctx, file, gridlog.If{Version: id + 1}), gridlog.ErrVersionMismatch)
	fails(t, failure(files.Stat(ctx, "/rival")), gridlog.ErrDenied)
	fails(t, failure(files.Create(ctx, strings.Repeat("/acme", 1<<18), none)), gridlog.ErrInvalid)
	check(t, files.Rename(ctx, file, "/acme/d/moved", gridlog.RenameOptions{}))
	equal(t, must(files.Stat(ctx, "/acme/d/moved"))(t).Id, id)

	check(t, files.SetQuota(ctx, "/acme/d", nil, proto.Uint64(7)))
	equal(t, must(files.Quota(ctx, "/acme/d"))(t).UsedBytes, 7)
	fails(t, failure(files.Create(ctx, "/acme/d/more", gridlog.Attrs{Size: proto.Uint64(1)})), gridlog.ErrQuotaExceeded)
	check(t, files.Delete(ctx, "/acme/d/moved", gridlog.If{Version: id}))

	var entries []*pb.NewEntry
	for i := range 2500 {
		entries = append(entries, &pb.NewEntry{Directory: "/acme/d", Name: fmt.Sprintf("%04d", i), Kind: pb.Kind_KIND_FILE})
	}
	must(files.Import(ctx, "/acme", entries))(t)
	listed := 0
	for entry, err := range files.List(ctx, "/acme/d") {
		equal(t, must(entry, err)(t).Name, entries[listed].Name)
		listed++
	}
	equal(t, listed, len(entries))
}

func TestAGuardDoesNotMatchTheFileThatHasReplacedItsOwn(t *testing.T) {
	ctx, files := t.Context(), start(t).client()
	old, next := must(files.Create(ctx, file, none))(t), must(files.Create(ctx, "/acme/next", none))(t)
	for _, o := range []gridlog.RenameOptions{{IfID: old}, {IfVersion: old}, {ToIfID: next}, {ToIfVersion: next}} {
		o.Replace = true
		fails(t, files.Rename(ctx, "/acme/next", file, o), gridlog.ErrVersionMismatch)
	}
	check(t, files.Rename(ctx, "/acme/next", file, gridlog.RenameOptions{Replace: true, IfID: next, ToIfVersion: old}))
	for _, only := range []gridlog.If{{ID: old}, {Version: old}} {
		fails(t, files.Delete(ctx, file, only), gridlog.ErrVersionMismatch)
		fails(t, failure(files.SetAttr(ctx, file, none, only)), gridlog.ErrVersionMismatch)
	}
	fails(t, failure(files.AcquireIf(ctx, file, old, time.Minute)), gridlog.ErrVersionMismatch)
	must(files.Mkdir(ctx, "/acme/d", none))(t)
	fails(t, files.SetQuotaIf(ctx, "/acme/d", old, nil, nil), gridlog.ErrVersionMismatch)
	// A failed call gives the ID 0, which must not switch off a guard that was asked for.
	fails(t, failure(files.AcquireIf(ctx, file, 0, time.Minute)), gridlog.ErrVersionMismatch)
	fails(t, files.SetQuotaIf(ctx, "/acme/d", 0, nil, nil), gridlog.ErrVersionMismatch)
}

func TestEntriesKeepDataAndExtendedAttributes(t *testing.T) {
	ctx, files := t.Context(), start(t).client()
	xattrs := map[string][]byte{"a": {1}, "b": {2}}
	must(files.Create(ctx, file, gridlog.Attrs{Group: proto.Uint32(3), Data: []byte("blob"), Xattrs: xattrs}))(t)
	must(files.SetAttr(ctx, file, gridlog.Attrs{MtimeMs: proto.Uint64(4), RemoveXattrs: []string{"a"}}, always))(t)
	found := must(files.StatFull(ctx, file))(t)
	equal(t, fmt.Sprint(found.Group, found.MtimeMs, found.Data, found.Xattrs), "3 4 [98 108 111 98] map[b:[2]]")
	must(files.SetAttr(ctx, file, gridlog.Attrs{Data: []byte{}}, always))(t)
	must(files.Symlink(ctx, "/acme/link", "../x", none))(t)
	var listed []string
	for entry, err := range files.ListFull(ctx, "/acme") {
		its := must(entry, err)(t).Attributes
		listed = append(listed, string(its.Data)+its.Target)
	}
	equal(t, strings.Join(listed, ","), ",../x")
}

func TestEveryWriteRunsOnceThroughALeaderKillAndAGatewayKill(t *testing.T) {
	ctx, c := t.Context(), start(t)
	files := c.client()
	must(files.Create(ctx, file, none))(t)
	watch := must(files.Watch(ctx, file))(t)
	var (
		writers sync.WaitGroup
		stop    atomic.Bool
		count   atomic.Uint64
		seen    sync.Map
	)
	halt := func() { stop.Store(true); writers.Wait() }
	defer halt()
	for range 16 {
		writers.Go(func() {
			for !stop.Load() {
				version, err := files.SetAttr(ctx, file, none, always)
				if _, twice := seen.LoadOrStore(version, true); err != nil || twice {
					t.Errorf("version %d: %v", version, err)
					return
				}
				count.Add(1)
			}
		})
	}
	progress := func() {
		before := count.Load()
		eventually(t, func() bool { return count.Load() > before+200 })
	}
	progress()
	c.killLeader()
	progress()
	// The client may be on either, so it is frozen out of one before the other is killed.
	check(t, c.gateways[1].Signal(syscall.SIGSTOP))
	progress()
	check(t, c.gateways[1].Signal(syscall.SIGCONT))
	check(t, c.gateways[0].Kill())
	progress()
	halt()
	// The feed shows every run, whether or not anybody was told of it.
	check(t, files.Delete(ctx, file, always))
	var runs uint64
	for change, err := range watch.Changes(ctx) {
		if must(change, err)(t).Op == pb.Change_OP_DELETE {
			break
		}
		runs++
	}
	equal(t, runs, count.Load())
}

func TestAWriteWhoseAnswersAreLostRunsOnceHoweverManyOthersPassIt(t *testing.T) {
	var sent, losing atomic.Bool
	losing.Store(true)
	ctx, files := t.Context(), start(t).client(losingAnswers(func(q *pb.SetAttrRequest) bool {
		sent.Store(true)
		return q.Path == file && losing.Load()
	}))
	id := must(files.Create(ctx, file, none))(t)
	stuck := make(chan error)
	go func() { stuck <- failure(files.SetAttr(ctx, file, none, always)) }()
	eventually(t, sent.Load)
	firstRun := must(files.Stat(ctx, file))(t).Version
	equal(t, firstRun > id, true)
	var others sync.WaitGroup
	// They are more than a session remembers. Those to the volume are transactions, which run one by one.
	must(files.Create(ctx, "/acme/other", none))(t)
	for _, path := range append(slices.Repeat([]string{"/acme"}, 50), slices.Repeat([]string{"/acme/other"}, 250)...) {
		others.Go(func() {
			for range 30 {
				if _, err := files.SetAttr(ctx, path, none, always); err != nil {
					t.Error(err)
				}
			}
		})
	}
	others.Wait()
	// The session's floor follows its writes about once a second. This one would have raised it.
	time.Sleep(time.Second)
	must(files.SetAttr(ctx, "/acme", none, always))(t)
	losing.Store(false)
	check(t, <-stuck)
	equal(t, must(files.Stat(ctx, file))(t).Version, firstRun)
}

func TestARevertedClientNeverGetsTheAnswerToAWriteThatItHasForgotten(t *testing.T) {
	files, ctx := start(t).client(), t.Context()
	ran := 0
	for round := range 40 {
		path := fmt.Sprint("/acme/", round)
		must(files.SetAttr(ctx, "/acme", none, always))(t)
		snapshot := files.WriteCount()
		must(files.Create(ctx, path, none))(t)
		files.SetWriteCount(snapshot)
		if err := failure(files.Create(ctx, path, none)); !errors.Is(err, gridlog.ErrSessionExpired) {
			fails(t, err, gridlog.ErrExists)
			ran++
		}
	}
	equal(t, ran > 0, true)
}

func TestASessionIsReplacedWhenItsNumbersAreUsedUp(t *testing.T) {
	files, ctx := start(t).client(), t.Context()
	must(files.SetAttr(ctx, "/acme", none, always))(t)
	files.SetWriteCount(1<<23 - 2)
	for range 2 {
		must(files.SetAttr(ctx, "/acme", none, always))(t)
	}
	equal(t, files.WriteCount(), 1)
}

func TestWritesGiveTheirFloorAndCloseEndsTheSession(t *testing.T) {
	c, ctx := start(t), t.Context()
	var last *pb.Identity
	var closed uint64
	record := func(ctx context.Context, method string, request, answer any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		err := invoke(ctx, method, request, answer, conn, options...)
		switch request := request.(type) {
		case *pb.SetAttrRequest:
			last = request.Identity
		case *pb.CloseSessionRequest:
			closed = request.Client
		}
		return err
	}
	files := c.client(grpc.WithUnaryInterceptor(record))
	for range 3 {
		must(files.SetAttr(ctx, "/acme", none, always))(t)
	}
	equal(t, last.Floor, last.Seq)
	equal(t, last.Seq>>(17+24), 3)
	check(t, files.Close())
	equal(t, closed, last.Client)
}

func TestUnknownIsToldFromDidNotHappen(t *testing.T) {
	c := start(t)
	first, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	var lost atomic.Bool
	files := c.client(losingAnswers(func(*pb.SetAttrRequest) bool {
		if !lost.Swap(true) {
			for _, gateway := range c.gateways {
				check(t, gateway.Kill())
			}
			// Long enough for later attempts to be refused, which must not clear the doubt.
			time.AfterFunc(500*time.Millisecond, giveUp)
		}
		return true
	}))
	must(files.Create(first, file, none))(t)
	_, err := files.SetAttr(first, file, none, always)
	fails(t, err, gridlog.ErrUnknown)
	equal(t, gridlog.MayHaveHappened(err), true)

	second, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	_, err = files.SetAttr(second, file, none, always)
	fails(t, err, gridlog.ErrUnavailable)
	equal(t, gridlog.MayHaveHappened(err), false)
}

func TestALeaseIsRenewedThroughFaultsAndItsHolderHearsWhenItCannotBe(t *testing.T) {
	const ttl = 5 * time.Second
	ctx, c := t.Context(), start(t)
	files := c.client()
	must(files.Create(ctx, file, none))(t)
	lease := must(files.Acquire(ctx, file, ttl))(t)
	acquired := time.Now()
	c.killLeader()
	check(t, c.gateways[0].Kill())
	eventually(t, func() bool {
		fails(t, failure(files.SetAttr(ctx, file, none, always)), gridlog.ErrLeaseHeld)
		return time.Since(acquired) > ttl+time.Second
	})
	equal(t, lease.Held(), true)
	must(files.SetAttr(ctx, file, none, gridlog.If{Token: lease.Token}))(t)
	check(t, lease.Release(ctx))

	lease = must(files.Acquire(ctx, file, time.Second))(t)
	check(t, c.gateways[1].Kill())
	eventually(t, func() bool { return !strings.Contains(string(c.run("stat", file)), "lease") })
	equal(t, lease.Held(), false)
	<-lease.Context().Done()
	fails(t, context.Cause(lease.Context()), gridlog.ErrLeaseLost)
}

func TestAWatchSeesEachChangeOnceThroughALeaderKillAndAGatewayKill(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), long)
	defer cancel()
	c := start(t)
	files := c.client()
	must(files.Create(ctx, file, none))(t)
	watch := must(files.Watch(ctx, file))(t)
	fails(t, failure(files.Watch(ctx, "/")), gridlog.ErrDenied)
	for _, err := range files.Resume(file, 0).Changes(ctx) {
		fails(t, err, gridlog.ErrTrimmed)
	}

	version := must(files.SetAttr(ctx, file, none, always))(t)
	step := 0
	for change, err := range watch.Changes(ctx) {
		equal(t, must(change, err)(t).Version, version)
		if step++; step == 10 {
			check(t, c.gateways[0].Kill())
		} else if step == 20 {
			c.killLeader()
		} else if step == 30 {
			break
		}
		version = must(files.SetAttr(ctx, file, none, always))(t)
	}
	check(t, files.Delete(ctx, file, always))
	for change, err := range c.client().Resume(file, watch.Position()).Changes(ctx) {
		equal(t, must(change, err)(t).Op, pb.Change_OP_DELETE)
		break
	}
}

func TestAWriteThatNeverLeftTheProcessFailsAtOnceAndDefinitely(t *testing.T) {
	var attempts atomic.Int64
	var lastSeq atomic.Uint64
	counting := grpc.WithUnaryInterceptor(func(
		ctx context.Context, method string, request, answer any,
		conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
	) error {
		if q, ok := request.(*pb.CreateRequest); ok {
			attempts.Add(1)
			lastSeq.Store(q.Identity.Seq)
		}
		return invoke(ctx, method, request, answer, conn, options...)
	})
	ctx := t.Context()
	files := start(t).client(counting, grpc.WithDefaultCallOptions(grpc.MaxCallSendMsgSize(2000)))
	must(files.Create(ctx, "/acme/first", none))(t)

	// These are refused before they are given a number.
	cancelled, cancel := context.WithCancel(ctx)
	cancel()
	fails(t, failure(files.Create(cancelled, file, none)), gridlog.ErrUnavailable)
	fails(t, failure(files.Create(ctx, "/acme/\xff", none)), gridlog.ErrInvalid)
	fails(t, failure(files.Create(ctx, strings.Repeat("/acme", 1<<18), none)), gridlog.ErrInvalid)
	fails(t, failure(files.Stat(ctx, "/acme/\xff")), gridlog.ErrInvalid)
	fails(t, failure(files.Watch(ctx, "/acme/\xff")), gridlog.ErrInvalid)
	must(files.Create(ctx, "/acme/second", none))(t)
	equal(t, lastSeq.Load()>>(17+24), 2)

	// gRPC refuses these, and each is tried only once.
	fails(t, failure(files.Create(ctx, strings.Repeat("/acme", 500), none)), gridlog.ErrInvalid)
	badHeader := metadata.AppendToOutgoingContext(ctx, "bad key", "")
	fails(t, failure(files.Create(badHeader, file, none)), gridlog.ErrInvalid)
	must(files.Create(ctx, "/acme/third", none))(t)
	check(t, files.Close())
	fails(t, failure(files.Create(ctx, file, none)), gridlog.ErrUnavailable)
	equal(t, attempts.Load(), 6)
}

func TestALocalFailureDoesNotHideAnEarlierAttemptThatMayHaveRun(t *testing.T) {
	var files *gridlog.Client
	files = start(t).client(losingAnswers(func(*pb.SetAttrRequest) bool { return files.Close() == nil }))
	must(files.Create(t.Context(), file, none))(t)
	fails(t, failure(files.SetAttr(t.Context(), file, none, always)), gridlog.ErrUnknown)
}

func TestAWriteIsNotInDoubtIfNoGatewayCouldBeReached(t *testing.T) {
	var conn atomic.Pointer[grpc.ClientConn]
	c := start(t)
	files := c.client(grpc.WithUnaryInterceptor(func(
		ctx context.Context, method string, request, answer any,
		used *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
	) error {
		conn.Store(used)
		return invoke(ctx, method, request, answer, used, options...)
	}))
	must(files.Create(t.Context(), file, none))(t)
	for _, gateway := range c.gateways {
		check(t, gateway.Kill())
		must(gateway.Wait())(t)
	}
	eventually(t, func() bool { return conn.Load().GetState() != connectivity.Ready })
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	fails(t, files.Delete(ctx, file, always), gridlog.ErrUnavailable)
}
