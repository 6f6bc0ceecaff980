package gridlog

import (
	"context"
	"iter"
	"maps"
	"time"

	"google.golang.org/grpc"

	"gridlog/pb"
)

// An operation on a stream had no effect. A read from before the oldest record gives [ErrTrimmed].
const (
	// The stream does not end where the append expected.
	ErrEndMismatch Code = "end_mismatch"
	// The position is after the stream's end.
	ErrBeyondEnd Code = "beyond_end"
	// The records do not fit within the stream's retention.
	ErrFull Code = "full"
	// A record has over 255 KiB, or the records together have over 255.5 KiB.
	ErrTooLarge Code = "too_large"
)

// A read asks for a smaller page after a slow attempt, since its link may be thin.
const (
	fullPageBytes     = 1 << 20
	smallestPageBytes = 16 << 10
)

// A Stream is a named sequence of records, in a cluster of the state machine `stream`. Their
// positions count up from 0.
type Stream struct {
	client *Client
	name   string
}

// A Page holds consecutive records, from the position First on. End is where the stream ended then.
type Page = pb.ReadResponse

// Stream names a stream, which need not exist yet.
func (c *Client) Stream(name string) Stream { return Stream{c, name} }

// Append adds all the records at consecutive positions, or none, and returns the first position.
// Appends in flight together may take effect in any order. For speed, give each many records.
func (s Stream) Append(ctx context.Context, records ...[]byte) (uint64, error) {
	return s.append(ctx, nil, records)
}

// AppendAt is [Stream.Append], but only if the stream ends at the position end.
func (s Stream) AppendAt(ctx context.Context, end uint64, records ...[]byte) (uint64, error) {
	return s.append(ctx, &end, records)
}

func (s Stream) append(ctx context.Context, end *uint64, records [][]byte) (uint64, error) {
	size := 0
	for _, record := range records {
		size += len(record) + 2
	}
	if size > maxRequestBytes {
		return 0, ErrTooLarge.because("one append may have at most 255.5 KiB")
	}
	request := &pb.AppendRequest{Stream: s.name, Records: records, IfEnd: end}
	answer, err := write(ctx, s.client, onStreams(pb.StreamsClient.Append), request, &request.Identity)
	return answer.GetFirst(), err
}

// Read returns one page from a position, or with nil from the oldest record that is kept. The page
// is empty only at the end of the stream.
func (s Stream) Read(ctx context.Context, from *uint64) (*Page, error) {
	request := &pb.ReadRequest{Stream: s.name, Position: from, MaxBytes: fullPageBytes}
	return read(ctx, s.client, onStreams(pb.StreamsClient.Read), request)
}

// Follow gives every record once and in order, in pages, from a position or with nil from the oldest.
// It waits for new records, and ends only after an error, which it gives last. To go on then, follow
// from the position after the last record that you have had.
func (s Stream) Follow(ctx context.Context, from *uint64) iter.Seq2[*Page, error] {
	if from != nil {
		from = new(*from)
	}
	return func(yield func(*Page, error) bool) {
		request := &pb.ReadRequest{Stream: s.name, Position: from, Wait: true, MaxBytes: fullPageBytes}
		for {
			began := time.Now()
			page, err := read(ctx, s.client, onStreams(pb.StreamsClient.Read), request)
			if err != nil {
				yield(nil, err)
				return
			}
			if time.Since(began) < firstPatience/2 {
				request.MaxBytes = min(2*request.MaxBytes, fullPageBytes)
			}
			request.Position, request.LastDelete = new(page.First+uint64(len(page.Records))), page.LastDelete
			if len(page.Records) > 0 && !yield(page, nil) {
				return
			}
		}
	}
}

// Trim drops the records before a position for good.
func (s Stream) Trim(ctx context.Context, before uint64) (*pb.StreamInfo, error) {
	request := &pb.TrimRequest{Stream: s.name, Before: before}
	return write(ctx, s.client, onStreams(pb.StreamsClient.Trim), request, &request.Identity)
}

// Retain sets how much the stream keeps, and makes it if it is new. A full stream refuses appends, or
// with trimWhenFull drops its oldest records, whether or not anybody has read them.
func (s Stream) Retain(ctx context.Context, maxBytes uint64, trimWhenFull bool) (*pb.StreamInfo, error) {
	request := &pb.RetainRequest{Stream: s.name, MaxBytes: &maxBytes, TrimWhenFull: &trimWhenFull}
	return write(ctx, s.client, onStreams(pb.StreamsClient.Retain), request, &request.Identity)
}

// Info says where the stream begins and ends, and how much it keeps.
func (s Stream) Info(ctx context.Context) (*pb.StreamInfo, error) {
	return read(ctx, s.client, onStreams(pb.StreamsClient.Info), &pb.InfoRequest{Stream: s.name})
}

// Delete drops the stream's records and retention for good. With ifEnd, it does so only if the stream
// ends there. If the stream is made again, its positions go on from where it ended.
func (s Stream) Delete(ctx context.Context, ifEnd *uint64) error {
	request := &pb.DeleteStreamRequest{Stream: s.name, IfEnd: ifEnd}
	_, err := write(ctx, s.client, onStreams(pb.StreamsClient.DeleteStream), request, &request.Identity)
	return err
}

// Streams gives the stream top and those whose names begin with that and a slash, or with "" all streams.
func (c *Client) Streams(ctx context.Context, top string) (map[string]*pb.StreamInfo, error) {
	all, request := map[string]*pb.StreamInfo{}, &pb.ListStreamsRequest{Stream: top}
	for {
		page, err := read(ctx, c, onStreams(pb.StreamsClient.ListStreams), request)
		if err != nil {
			return nil, err
		}
		maps.Copy(all, page.Streams)
		if len(page.NextPage) == 0 {
			return all, nil
		}
		request = &pb.ListStreamsRequest{Stream: top, Page: page.NextPage}
	}
}

// stubs is what every [rpc] is given: both services, on one connection.
type stubs struct {
	pb.NamespaceClient
	streams pb.StreamsClient
}

func stubsOf(l *link) stubs { return stubs{pb.NewNamespaceClient(l), pb.NewStreamsClient(l)} }

// onStreams makes an [rpc] of a method of [pb.StreamsClient].
func onStreams[Q, A any](method func(pb.StreamsClient, context.Context, Q, ...grpc.CallOption) (A, error)) rpc[Q, A] {
	return func(both pb.NamespaceClient, ctx context.Context, request Q, options ...grpc.CallOption) (A, error) {
		return method(both.(stubs).streams, ctx, request, options...)
	}
}
