package gridlog

import (
	"context"
	"iter"

	"gridlog/pb"
)

// Attrs are attributes to set. One that is nil gets its default, or is left as it is.
type Attrs struct {
	Size        *uint64
	Mode, Owner *uint32
}

// If holds the conditions of a write. Zero is no condition.
type If struct {
	Version uint64
	// Token is needed while the file is leased.
	Token uint64
}

// RenameOptions may be left zero, and the rename then fails if the new name is taken.
type RenameOptions struct {
	Replace bool
	// For leases on what moves, and on what it replaces.
	Token, ToToken uint64
}

func given(n uint64) *uint64 {
	if n == 0 {
		return nil
	}
	return &n
}

// Mkdir makes a directory, or at the top level a volume, and returns its ID.
func (c *Client) Mkdir(ctx context.Context, path string, a Attrs) (uint64, error) {
	if a.Size != nil {
		return 0, ErrInvalid.because("a directory has no size")
	}
	q := &pb.MkdirRequest{Path: path, Mode: a.Mode, Owner: a.Owner}
	answer, err := write(ctx, c, pb.NamespaceClient.Mkdir, q, &q.Identity)
	return answer.GetId(), err
}

// Create makes a file, and returns its ID.
func (c *Client) Create(ctx context.Context, path string, a Attrs) (uint64, error) {
	q := &pb.CreateRequest{Path: path, Size: a.Size, Mode: a.Mode, Owner: a.Owner}
	answer, err := write(ctx, c, pb.NamespaceClient.Create, q, &q.Identity)
	return answer.GetId(), err
}

// SetAttr raises the version by one, and returns it.
func (c *Client) SetAttr(ctx context.Context, path string, a Attrs, only If) (uint64, error) {
	q := &pb.SetAttrRequest{
		Path: path, Size: a.Size, Mode: a.Mode, Owner: a.Owner,
		IfVersion: given(only.Version), Token: given(only.Token),
	}
	answer, err := write(ctx, c, pb.NamespaceClient.SetAttr, q, &q.Identity)
	return answer.GetVersion(), err
}

// Delete removes a file or an empty directory.
func (c *Client) Delete(ctx context.Context, path string, only If) error {
	q := &pb.DeleteRequest{Path: path, IfVersion: given(only.Version), Token: given(only.Token)}
	removed := c.leased.removing(only.Token)
	_, err := write(ctx, c, pb.NamespaceClient.Delete, q, &q.Identity)
	removed(err)
	return err
}

// Rename is atomic. Files and directories may cross volumes.
func (c *Client) Rename(ctx context.Context, from, to string, o RenameOptions) (err error) {
	// A rename to the same path changes nothing, and the service does not look at its tokens.
	if from != to {
		moved, replaced := c.leased.moving(from, to, o.Token), c.leased.removing(o.ToToken)
		defer func() {
			moved(err)
			replaced(err)
		}()
	}
	q := &pb.RenameRequest{Path: from, To: to, Replace: o.Replace, Token: given(o.Token), ToToken: given(o.ToToken)}
	_, err = write(ctx, c, pb.NamespaceClient.Rename, q, &q.Identity)
	return err
}

// Import adds up to 256 KiB of entries to a volume, skipping those whose names are taken.
//
// An entry that fails stops the import, and what came before it stays. So that is no error of the
// call: check that Stopped is empty in the answer.
func (c *Client) Import(ctx context.Context, volume string, entries []*pb.NewEntry) (*pb.ImportResponse, error) {
	q := &pb.ImportRequest{Path: volume, Entries: entries}
	return write(ctx, c, pb.NamespaceClient.Import, q, &q.Identity)
}

// Stat returns the attributes of a file or directory.
func (c *Client) Stat(ctx context.Context, path string) (*pb.Attributes, error) {
	answer, err := read(ctx, c, pb.NamespaceClient.Stat, &pb.StatRequest{Path: path})
	return answer.GetAttributes(), err
}

// List yields a directory's entries in byte order. Each page of 1,000 is a read of its own.
func (c *Client) List(ctx context.Context, path string) iter.Seq2[*pb.Entry, error] {
	return func(yield func(*pb.Entry, error) bool) {
		var after *string
		for more := true; more; {
			page, err := read(ctx, c, pb.NamespaceClient.List, &pb.ListRequest{Path: path, After: after})
			if err != nil {
				yield(nil, err)
				return
			}
			for _, entry := range page.Entries {
				name := entry.Name
				if after = &name; !yield(entry, nil) {
					return
				}
			}
			more = page.More
		}
	}
}

// SetQuota replaces both limits on what is below a directory. Nil is no limit.
func (c *Client) SetQuota(ctx context.Context, path string, names, bytes *uint64) error {
	q := &pb.QuotaSetRequest{Path: path, Names: names, Bytes: bytes}
	_, err := write(ctx, c, pb.NamespaceClient.QuotaSet, q, &q.Identity)
	return err
}

// Quota returns a directory's limits, and its exact use.
func (c *Client) Quota(ctx context.Context, path string) (*pb.QuotaGetResponse, error) {
	return read(ctx, c, pb.NamespaceClient.QuotaGet, &pb.QuotaGetRequest{Path: path})
}
