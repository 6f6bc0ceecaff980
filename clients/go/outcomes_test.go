package gridlog

import (
	"slices"
	"testing"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"gridlog/pb"
)

// `go test` runs the seeds, and `go test -fuzz Responses` searches further.
func FuzzResponsesAreDecodedAsProtobufDecodesThem(f *testing.F) {
	outcomes, _ := proto.Marshal(&pb.Responses{Outcomes: []*pb.Outcome{
		{Id: 1 << 40, Response: []byte("answer")}, {Id: 2}, {}, {Id: 3, Error: "exists", Code: 6, Message: "taken"},
	}})
	others, _ := proto.Marshal(&pb.Responses{Log: "7", Anchors: []*pb.AnchorRange{{Start: "a", Anchor: 9}}})
	whole := slices.Concat(outcomes, others, outcomes)
	for end := range len(whole) + 1 {
		f.Add(whole[:end])
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var found responses
		var expected pb.Responses
		// Nothing of an earlier message may remain.
		found.decode(mem.BufferSlice{mem.SliceBuffer(whole)})
		err, expectedErr := found.decode(mem.BufferSlice{mem.SliceBuffer(encoded)}), proto.Unmarshal(encoded, &expected)
		isAlike := func(one outcome, other *pb.Outcome) bool {
			return one.id == other.Id && slices.Equal(one.response, other.Response) && one.failure.GetError() == other.Error
		}
		if (err == nil) != (expectedErr == nil) {
			t.Fatal(err, expectedErr)
		} else if err == nil && (!slices.EqualFunc(found.outcomes, expected.Outcomes, isAlike) ||
			found.rest.Log != expected.Log || len(found.rest.Anchors) != len(expected.Anchors)) {
			t.Fatal(found.outcomes, &expected)
		}
	})
}
