package gridlog

import (
	"context"
	"iter"

	"gridlog/pb"
)

// Attrs are attributes to set. One that is nil gets its default, or is left as it is.
type Attrs struct {
	Size               *uint64
	Mode, Owner, Group *uint32
	// MtimeMs becomes the present time if it is nil.
	MtimeMs *uint64
	// Data is up to 4 KiB that the service does not interpret. An empty slice that is not nil clears it.
	Data []byte
	// Xattrs are extended attributes to set, up to 4 KiB in all. Others are left as they are.
	Xattrs map[string][]byte
	// RemoveXattrs names extended attributes for SetAttr to remove.
	RemoveXattrs []string
}

// If holds the conditions of a write. Zero is no condition.
type If struct {
	Version uint64
	// Token is needed while the file is leased.
	Token uint64
	// ID is that of the entry which the path must still name.
	ID uint64
	// Follow makes SetAttr reach the file that has Token, even after renames.
	Follow bool
	// BreakLeases makes DeleteAll and Purge end other clients' leases below the entry, which
	// otherwise give ErrLeaseHeld. This client's own end in any case.
	BreakLeases bool
}

// RenameOptions may be left zero, and the rename then fails if the new name is taken.
type RenameOptions struct {
	Replace bool
	// Exchange swaps the two entries, which must both exist.
	Exchange bool
	// For leases on what moves, and on what it replaces.
	Token, ToToken uint64
	// Conditions on what moves, and on what it replaces. Zero is no condition.
	IfID, IfVersion, ToIfID, ToIfVersion uint64
}

func given(n uint64) *uint64 {
	if n == 0 {
		return nil
	}
	return &n
}

// Mkdir makes a directory, or at the top level a volume, and returns its ID.
func (c *Client) Mkdir(ctx context.Context, path string, a Attrs) (uint64, error) {
	return c.mkdir(ctx, path, a, false)
}

// MkdirAll is `mkdir -p`, at one position. It may make the volume. Only the last directory gets a.
func (c *Client) MkdirAll(ctx context.Context, path string, a Attrs) (uint64, error) {
	return c.mkdir(ctx, path, a, true)
}

func (c *Client) mkdir(ctx context.Context, path string, a Attrs, parents bool) (uint64, error) {
	q, err := mkdirRequest(path, a, parents)
	if err != nil {
		return 0, err
	}
	answer, err := write(ctx, c, pb.NamespaceClient.Mkdir, q, &q.Identity)
	return answer.GetId(), err
}

// Create makes a file, and returns its ID, which is also its first version.
func (c *Client) Create(ctx context.Context, path string, a Attrs) (uint64, error) {
	q := createRequest(path, a)
	answer, err := write(ctx, c, pb.NamespaceClient.Create, q, &q.Identity)
	return answer.GetId(), err
}

// Symlink makes a symbolic link, which the service never follows, and returns its ID.
func (c *Client) Symlink(ctx context.Context, path, target string, a Attrs) (uint64, error) {
	q, err := symlinkRequest(path, target, a)
	if err != nil {
		return 0, err
	}
	answer, err := write(ctx, c, pb.NamespaceClient.Symlink, q, &q.Identity)
	return answer.GetId(), err
}

// SetAttr raises the version, and returns it.
func (c *Client) SetAttr(ctx context.Context, path string, a Attrs, only If) (uint64, error) {
	q := setAttrRequest(path, a, only)
	answer, err := write(ctx, c, pb.NamespaceClient.SetAttr, q, &q.Identity)
	return answer.GetVersion(), err
}

// Delete removes a file, a link or an empty directory.
func (c *Client) Delete(ctx context.Context, path string, only If) error {
	return c.delete(ctx, deleteRequest(path, only, false))
}

// DeleteAll removes an entry with all that is below it, at a cost that does not grow with that.
func (c *Client) DeleteAll(ctx context.Context, path string, only If) error {
	return c.delete(ctx, deleteRequest(path, only, true))
}

// Purge is DeleteAll, but keeps the entry out of its volume's trash.
func (c *Client) Purge(ctx context.Context, path string, only If) error {
	q := deleteRequest(path, only, true)
	q.Permanent = true
	return c.delete(ctx, q)
}

func (c *Client) delete(ctx context.Context, q *pb.DeleteRequest) error {
	return c.changing(ctx, new(change).withDelete(q), func() error {
		_, err := write(ctx, c, pb.NamespaceClient.Delete, q, &q.Identity)
		return err
	})
}

// Rename is atomic. Files and directories may cross volumes.
func (c *Client) Rename(ctx context.Context, from, to string, o RenameOptions) error {
	q := renameRequest(from, to, o)
	return c.changing(ctx, new(change).withRename(q), func() error {
		_, err := write(ctx, c, pb.NamespaceClient.Rename, q, &q.Identity)
		return err
	})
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

// StatFull is Stat with the data, the extended attributes and a link's target.
func (c *Client) StatFull(ctx context.Context, path string) (*pb.Attributes, error) {
	answer, err := read(ctx, c, pb.NamespaceClient.Stat, &pb.StatRequest{Path: path, Full: true})
	return answer.GetAttributes(), err
}

// List yields a directory's entries in byte order. Each page of up to 1,000 is a read of its own.
func (c *Client) List(ctx context.Context, path string) iter.Seq2[*pb.Entry, error] {
	return c.list(ctx, path, false)
}

// ListFull is List with what StatFull gives.
func (c *Client) ListFull(ctx context.Context, path string) iter.Seq2[*pb.Entry, error] {
	return c.list(ctx, path, true)
}

func (c *Client) list(ctx context.Context, path string, full bool) iter.Seq2[*pb.Entry, error] {
	return func(yield func(*pb.Entry, error) bool) {
		var last string
		var after *string
		for more := true; more; {
			page, err := read(ctx, c, pb.NamespaceClient.List, &pb.ListRequest{Path: path, After: after, Full: full})
			if err != nil {
				yield(nil, err)
				return
			}
			for _, entry := range page.Entries {
				if last, after = entry.Name, &last; !yield(entry, nil) {
					return
				}
			}
			more = page.More
		}
	}
}

// SetQuota replaces both limits on what is below a directory. Nil is no limit.
func (c *Client) SetQuota(ctx context.Context, path string, names, bytes *uint64) error {
	return c.setQuota(ctx, path, nil, names, bytes)
}

// SetQuotaIf is SetQuota, on condition that the path still names the directory with this ID.
func (c *Client) SetQuotaIf(ctx context.Context, path string, id uint64, names, bytes *uint64) error {
	return c.setQuota(ctx, path, &id, names, bytes)
}

func (c *Client) setQuota(ctx context.Context, path string, ifID, names, bytes *uint64) error {
	q := &pb.QuotaSetRequest{Path: path, IfId: ifID, Names: names, Bytes: bytes}
	_, err := write(ctx, c, pb.NamespaceClient.QuotaSet, q, &q.Identity)
	return err
}

// Quota returns a directory's limits, and its exact use.
func (c *Client) Quota(ctx context.Context, path string) (*pb.QuotaGetResponse, error) {
	return read(ctx, c, pb.NamespaceClient.QuotaGet, &pb.QuotaGetRequest{Path: path})
}
