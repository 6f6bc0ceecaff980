package gridlog

import (
	"context"
	"time"

	"gridlog/pb"
)

// StartCollecting makes a volume report the files that have gone for good. With overwrites, it also
// reports the former data of each file that is given other data. It is for administrators.
func (c *Client) StartCollecting(ctx context.Context, volume string, overwrites bool) error {
	q := &pb.CollectSetRequest{Path: volume, On: new(true), Overwrites: overwrites}
	_, err := write(ctx, c, pb.NamespaceClient.CollectSet, q, &q.Identity)
	return err
}

// StopCollecting ends that. It gives ErrNotEmpty while deleted files have yet to be collected.
func (c *Client) StopCollecting(ctx context.Context, volume string) error {
	q := &pb.CollectSetRequest{Path: volume, On: new(false)}
	_, err := write(ctx, c, pb.NamespaceClient.CollectSet, q, &q.Identity)
	return err
}

// AbandonCollecting ends it even then, and forgets those files. Their contents stay in the store.
func (c *Client) AbandonCollecting(ctx context.Context, volume string) error {
	q := &pb.CollectSetRequest{Path: volume, On: new(false), Force: true}
	_, err := write(ctx, c, pb.NamespaceClient.CollectSet, q, &q.Identity)
	return err
}

// Collect calls erase with each page of the files that have been dead for minAge. It forgets a page
// once erase has succeeded, so a file comes again after any failure.
func (c *Client) Collect(ctx context.Context, volume string, minAge time.Duration, erase func([]*pb.DeadFile) error) error {
	if minAge < 0 {
		return ErrInvalid.because("the age is negative")
	}
	for after := ""; ; {
		page, err := read(ctx, c, pb.NamespaceClient.CollectList,
			&pb.CollectListRequest{Path: volume, After: after, MinAgeS: wholeSeconds(minAge)})
		if err != nil || len(page.Entries) == 0 {
			return err
		}
		if err := erase(page.Entries); err != nil {
			return err
		}
		q := &pb.CollectForgetRequest{Path: volume, Receipt: page.Receipt}
		if _, err := write(ctx, c, pb.NamespaceClient.CollectForget, q, &q.Identity); err != nil {
			return err
		}
		after = page.Receipt
	}
}
