package gridlog

import (
	"slices"

	"google.golang.org/grpc/encoding"
	protocodec "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"gridlog/pb"
)

// responses is a [pb.Responses] that is decoded into the same memory each time. The generated code would
// allocate a message and a copy of the answer for each call, which is a third of a call's garbage.
type responses struct {
	encoded  []byte
	outcomes []outcome
	// rest has the fields other than the outcomes.
	rest pb.Responses
}

type outcome struct {
	id uint64
	// response is a part of the message, and lasts only until the next.
	response []byte
	// failure is the whole outcome, if that has more than the two fields above.
	failure *pb.Outcome
}

// The numbers of the fields in calls.proto.
const outcomesField, idField, responseField = 1, 1, 2

// sharedCodec is gRPC's usual codec, but for responses.
type sharedCodec struct{ encoding.CodecV2 }

func newSharedCodec() sharedCodec { return sharedCodec{encoding.GetCodecV2(protocodec.Name)} }

func (c sharedCodec) Unmarshal(data mem.BufferSlice, message any) error {
	if it, ok := message.(*responses); ok {
		return it.decode(data)
	}
	return c.CodecV2.Unmarshal(data, message)
}

func (r *responses) decode(data mem.BufferSlice) error {
	r.encoded, r.outcomes = slices.Grow(r.encoded[:0], data.Len())[:data.Len()], r.outcomes[:0]
	data.CopyTo(r.encoded)
	rest := r.encoded
	for {
		encoded, after, found := cutBytes(rest, outcomesField)
		if !found {
			break
		}
		it, err := decodeOutcome(encoded)
		if err != nil {
			return err
		}
		r.outcomes, rest = append(r.outcomes, it), after
	}
	err := proto.Unmarshal(rest, &r.rest)
	// Fields may come in any order.
	for _, it := range r.rest.Outcomes {
		r.outcomes = append(r.outcomes, outcome{it.Id, it.Response, it})
	}
	return err
}

func decodeOutcome(encoded []byte) (it outcome, err error) {
	if len(encoded) > 0 && uint64(encoded[0]) == protowire.EncodeTag(idField, protowire.VarintType) {
		if id, length := protowire.ConsumeVarint(encoded[1:]); length > 0 {
			if response, rest, _ := cutBytes(encoded[1+length:], responseField); len(rest) == 0 {
				return outcome{id: id, response: response}, nil
			}
		}
	}
	whole := new(pb.Outcome)
	err = proto.Unmarshal(encoded, whole)
	return outcome{whole.Id, whole.Response, whole}, err
}

// cutBytes takes a field of bytes off the front of a message, if it has this number, which is below 16.
func cutBytes(message []byte, number protowire.Number) (field, rest []byte, found bool) {
	if len(message) > 0 && uint64(message[0]) == protowire.EncodeTag(number, protowire.BytesType) {
		if field, length := protowire.ConsumeBytes(message[1:]); length > 0 {
			return field, message[1+length:], true
		}
	}
	return nil, message, false
}
