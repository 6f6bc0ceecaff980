package gridlog

import (
	"slices"
	"sort"
	"strings"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"gridlog/pb"
)

const (
	anchorHeader = "gridlog-anchor-bin"
	// A write's number is its count in the session, followed by this many bits of its anchor.
	anchorBits = 17
	// With more than this, the client forgets them all, and learns again those that it needs.
	mostBoundaries = 1 << 15
)

// anchors holds the gateways' advice on where to anchor writes. Wrong advice costs only time.
type anchors struct {
	// boundaries is sorted, and is replaced whole while learning is held.
	boundaries atomic.Pointer[[]boundary]
	learning   sync.Mutex
}

// A boundary gives the anchor for the keys from its own up to the next boundary's.
type boundary struct {
	key    string
	anchor uint32
}

// choose returns the anchor for a new write, which becomes part of its number.
func (a *anchors) choose(request any) uint32 {
	all := a.boundaries.Load()
	it, hasPath := request.(interface{ GetPath() string })
	if all == nil || !hasPath {
		return 0
	}
	_, anchor := locate(*all, strings.ReplaceAll(it.GetPath(), "/", "\x00"))
	return anchor
}

// locate returns how many boundaries are at or before key, and the key's anchor.
func locate(all []boundary, key string) (count int, anchor uint32) {
	if count = sort.Search(len(all), func(i int) bool { return all[i].key > key }); count > 0 {
		anchor = all[count-1].anchor
	}
	return count, anchor
}

func (a *anchors) learn(advice *pb.AnchorRange) {
	a.learning.Lock()
	defer a.learning.Unlock()
	var all []boundary
	if old := a.boundaries.Load(); old != nil && len(*old) < mostBoundaries {
		all = *old
	}
	from := sort.Search(len(all), func(i int) bool { return all[i].key >= advice.Start })
	to, beyond := locate(all, advice.End)
	all = slices.Concat(all[:from], []boundary{{advice.Start, advice.Anchor}, {advice.End, beyond}}, all[to:])
	a.boundaries.Store(&all)
}

func (a *anchors) learnFrom(header metadata.MD) {
	for _, encoded := range header.Get(anchorHeader) {
		if advice := new(pb.AnchorRange); proto.Unmarshal([]byte(encoded), advice) == nil {
			a.learn(advice)
		}
	}
}
