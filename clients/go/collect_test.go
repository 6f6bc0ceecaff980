package gridlog_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"gridlog"
	"gridlog/pb"
)

func TestADeadFileComesAgainUntilItHasBeenErased(t *testing.T) {
	ctx, cluster := t.Context(), start(t)
	cluster.run("certs", "client", "collector", "--all-volumes")
	files := cluster.clientAs("collector")
	if err := files.StopCollecting(ctx, "/acme"); !errors.Is(err, gridlog.ErrDenied) {
		t.Fatalf("a collector that stops the collection got %v", err)
	}
	if err := files.AbandonCollecting(ctx, "/acme"); !errors.Is(err, gridlog.ErrDenied) {
		t.Fatalf("a collector that forces the collection to stop got %v", err)
	}
	cluster.run("collect", "on", "/acme")
	id := must(files.Create(ctx, "/acme/f", gridlog.Attrs{}))(t)
	check(t, files.Purge(ctx, "/acme/f", gridlog.If{}))

	var seen []uint64
	collect := func(minAge time.Duration, failure error) {
		err := files.Collect(ctx, "/acme", minAge, func(page []*pb.DeadFile) error {
			seen = append(seen, page[0].Id)
			return failure
		})
		if err != failure {
			t.Fatalf("the collector got %v", err)
		}
	}
	collect(time.Hour, nil)
	collect(0, errors.New("the disk is away"))
	collect(0, nil)
	collect(0, nil)
	if !slices.Equal(seen, []uint64{id, id}) {
		t.Fatalf("it saw %v, and the file was %v", seen, id)
	}
}
