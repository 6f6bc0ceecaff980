package gridlog_test

import (
	"errors"
	"testing"
	"time"

	"gridlog"
)

func TestAJobCommitsOnlyWhileItHoldsItsLock(t *testing.T) {
	ctx, files, none := t.Context(), start(t).client(), gridlog.Attrs{}
	staged := must(files.MkdirAll(ctx, "/acme/job/staging", none))(t)
	must(files.MkdirAll(ctx, "/acme/job/output/old", none))(t)
	must(files.Create(ctx, "/acme/lock", none))(t)
	lock := must(files.Acquire(ctx, "/acme/lock", longTerm))(t)
	job := new(gridlog.Txn).
		Rename("/acme/job/staging", "/acme/job/output", gridlog.RenameOptions{Exchange: true}).
		Check("/acme/lock", gridlog.If{Token: lock.Token})

	results := must(files.Commit(ctx, job))(t)
	check(t, lock.Release(ctx))
	_, err := files.Commit(ctx, job)
	var step *gridlog.StepError
	if !errors.Is(err, gridlog.ErrLeaseLost) || !errors.As(err, &step) || step.Index != 1 {
		t.Fatalf("a job without its lock got %v", err)
	}
	if output := must(files.Stat(ctx, "/acme/job/output"))(t); output.Id != staged || results[0].Version != staged {
		t.Fatalf("the output is %v, after %v", output, results)
	}
}

func TestASubtreeComesBackFromTheTrash(t *testing.T) {
	ctx, cluster, none := t.Context(), start(t), gridlog.Attrs{}
	files := cluster.client()
	if err := files.SetTrash(ctx, "/acme", time.Hour); !errors.Is(err, gridlog.ErrDenied) {
		t.Fatalf("a tenant that sets the trash got %v", err)
	}
	cluster.run("trash", "set", "/acme", "--keep", "3600")
	must(files.MkdirAll(ctx, "/acme/a/b", none))(t)
	id := must(files.Create(ctx, "/acme/a/b/f", none))(t)
	lease := must(files.Acquire(ctx, "/acme/a/b/f", longTerm))(t)
	check(t, files.DeleteAll(ctx, "/acme/a", gridlog.If{}))
	for entry, err := range files.Trash(ctx, "/acme") {
		check(t, err)
		check(t, files.Undelete(ctx, entry.Id, entry.Path))
	}
	if found := must(files.Stat(ctx, "/acme/a/b/f"))(t); found.Id != id || lease.Held() {
		t.Fatalf("the file is %v, and its lease is held: %v", found, lease.Held())
	}
	check(t, files.Purge(ctx, "/acme/a", gridlog.If{}))
	for entry := range files.Trash(ctx, "/acme") {
		t.Fatalf("the trash has %v", entry)
	}
}

func TestAStepKeepsTheValuesThatItWasGiven(t *testing.T) {
	files, data, size := start(t).client(), []byte("a"), uint64(1)
	txn := new(gridlog.Txn).Create(file, gridlog.Attrs{Data: data, Size: &size})
	data[0], size = 'b', 2
	must(files.Commit(t.Context(), txn))(t)
	found := must(files.StatFull(t.Context(), file))(t)
	equal(t, string(found.Data), "a")
	equal(t, found.Size, 1)

	must(files.Commit(t.Context(), new(gridlog.Txn).SetAttr(file, gridlog.Attrs{Data: []byte{}}, always)))(t)
	equal(t, len(must(files.StatFull(t.Context(), file))(t).Data), 0)
}
