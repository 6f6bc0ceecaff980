package gridlog

import (
	"context"
	"iter"

	"gridlog/pb"
)

// ScanOptions may be left zero. Start and Prefix are relative to the scanned directory.
type ScanOptions struct {
	// Start is the first path that may be given, or the Next of a page.
	Start string
	// Prefix keeps only the paths that begin with it.
	Prefix string
	// Limit is the most entries in a page. Zero is the largest, 4,000.
	Limit uint32
	// Full gives what StatFull does.
	Full bool
}

// ScanPage reads one page of all that is below a directory. Each entry's Name is its relative path.
// A page may be short or empty, and is the last only if its Next is nil.
func (c *Client) ScanPage(ctx context.Context, path string, o ScanOptions) (*pb.ScanResponse, error) {
	q := &pb.ScanRequest{Path: path, Start: o.Start, Prefix: o.Prefix, Full: o.Full}
	if o.Limit != 0 {
		q.Limit = &o.Limit
	}
	return read(ctx, c, pb.NamespaceClient.Scan, q)
}

// Scan yields the entries of every page: each directory before its entries, and those in byte order.
//
// Each page is of its own moment, so a scan can miss a file that is renamed meanwhile. Never erase
// anything because it is not listed.
func (c *Client) Scan(ctx context.Context, path string, o ScanOptions) iter.Seq2[*pb.Entry, error] {
	return func(yield func(*pb.Entry, error) bool) {
		for rest := o; ; {
			page, err := c.ScanPage(ctx, path, rest)
			if err != nil {
				yield(nil, err)
				return
			}
			for _, entry := range page.Entries {
				if !yield(entry, nil) {
					return
				}
			}
			if page.Next == nil {
				return
			}
			rest.Start = *page.Next
		}
	}
}
