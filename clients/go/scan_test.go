package gridlog_test

import (
	"strings"
	"testing"

	"gridlog"
)

func TestAScanYieldsASubtreeInWalkOrder(t *testing.T) {
	ctx, files := t.Context(), start(t).client()
	must(files.MkdirAll(ctx, "/acme/s/a/b", none))(t)
	for _, name := range []string{"a/b/c", "a-1", "b"} {
		must(files.Create(ctx, "/acme/s/"+name, gridlog.Attrs{Data: []byte("!")}))(t)
	}
	scanned := func(o gridlog.ScanOptions) string {
		var names []string
		for entry, err := range files.Scan(ctx, "/acme/s", o) {
			names = append(names, must(entry, err)(t).Name+string(entry.Attributes.Data))
		}
		return strings.Join(names, " ")
	}
	equal(t, scanned(gridlog.ScanOptions{}), "a a/b a/b/c a-1 b")
	equal(t, scanned(gridlog.ScanOptions{Start: "a/b", Prefix: "a", Limit: 1, Full: true}), "a/b a/b/c! a-1!")
	equal(t, must(files.ScanPage(ctx, "/acme/s", gridlog.ScanOptions{Limit: 2}))(t).GetNext(), "a/b/c")
	fails(t, failure(files.ScanPage(ctx, "/acme/s/b", gridlog.ScanOptions{})), gridlog.ErrNotADirectory)
	fails(t, failure(files.ScanPage(ctx, "/rival", gridlog.ScanOptions{})), gridlog.ErrDenied)
}
