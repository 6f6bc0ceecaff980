package gridlog_test

import (
	"errors"
	"testing"
	"time"

	"gridlog"
)

func TestARecursiveDeleteEndsAnotherClientsLeaseOnlyOnRequest(t *testing.T) {
	ctx, cluster := t.Context(), start(t)
	files, other := cluster.client(), cluster.client()
	for _, remove := range []func() error{
		func() error { return files.DeleteAll(ctx, "/acme/d", gridlog.If{}) },
		func() error {
			_, err := files.Commit(ctx, new(gridlog.Txn).DeleteAll("/acme/d", gridlog.If{}))
			return err
		},
		func() error { return other.DeleteAll(ctx, "/acme/d", gridlog.If{BreakLeases: true}) },
	} {
		must(files.Mkdir(ctx, "/acme/d", gridlog.Attrs{}))(t)
		must(files.Create(ctx, "/acme/d/lock", gridlog.Attrs{}))(t)
		must(files.Acquire(ctx, "/acme/d/lock", time.Hour))(t)
		if err := other.DeleteAll(ctx, "/acme/d", gridlog.If{}); !errors.Is(err, gridlog.ErrLeaseHeld) {
			t.Fatalf("another client's delete got %v", err)
		}
		check(t, remove())
	}
}
