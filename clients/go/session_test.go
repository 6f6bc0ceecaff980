package gridlog

import (
	"sync"
	"testing"
)

func TestConcurrentWritesGetDistinctNumbersAndNoFloorPassesOne(t *testing.T) {
	var s session
	var all sync.WaitGroup
	var counts sync.Map
	for anchor := range uint32(16) {
		all.Go(func() {
			for range 3 * remembered / 16 {
				seq := s.begin(anchor)
				for seq == 0 {
					seq = s.begin(anchor)
				}
				_, isTaken := counts.LoadOrStore(seq>>anchorBits, true)
				if floor := s.identity(seq).Floor; isTaken || floor > seq {
					t.Errorf("write %d has the floor %d, and its count is taken: %v", seq, floor, isTaken)
				}
				s.end(seq)
			}
		})
	}
	all.Wait()

	stuck := s.begin(7)
	for range remembered - 1 {
		s.end(s.begin(0))
	}
	if s.identity(stuck).Floor != stuck || s.begin(0) != 0 {
		t.Error("the session would forget an unfinished write")
	}
}
