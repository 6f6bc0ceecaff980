package gridlog

import (
	"context"
	"iter"
	"time"

	"gridlog/pb"
)

// SetTrash makes a volume keep what is deleted or replaced for so long, rounded up to seconds.
// Zero empties its trash. It is for administrators.
func (c *Client) SetTrash(ctx context.Context, volume string, keep time.Duration) error {
	if keep < 0 {
		return ErrInvalid.because("the time to keep is negative")
	}
	q := &pb.TrashSetRequest{Path: volume, KeepS: new(wholeSeconds(keep))}
	_, err := write(ctx, c, pb.NamespaceClient.TrashSet, q, &q.Identity)
	return err
}

// wholeSeconds rounds up.
func wholeSeconds(span time.Duration) uint64 {
	return (uint64(span) + uint64(time.Second-1)) / uint64(time.Second)
}

// Trash yields what can be brought back in a volume, in the order of the IDs.
func (c *Client) Trash(ctx context.Context, volume string) iter.Seq2[*pb.TrashEntry, error] {
	return func(yield func(*pb.TrashEntry, error) bool) {
		var after *uint64
		for more := true; more; {
			page, err := read(ctx, c, pb.NamespaceClient.TrashList, &pb.TrashListRequest{Path: volume, After: after})
			if err != nil {
				yield(nil, err)
				return
			}
			for _, entry := range page.Entries {
				if after = given(entry.Id); !yield(entry, nil) {
					return
				}
			}
			more = page.More
		}
	}
}

// Undelete brings an entry back from the trash to a free path in its volume, with all that was below it.
func (c *Client) Undelete(ctx context.Context, id uint64, to string) error {
	q := &pb.UndeleteRequest{Id: id, To: to}
	_, err := write(ctx, c, pb.NamespaceClient.Undelete, q, &q.Identity)
	return err
}
