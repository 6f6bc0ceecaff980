package gridlog

import (
	"errors"
	"fmt"
)

// A Code says why an operation failed. Test for one with [errors.Is].
type Code string

func (c Code) Error() string { return string(c) }

// The operation had no effect, and never will.
const (
	ErrNotFound        Code = "not_found"
	ErrExists          Code = "exists"
	ErrNotADirectory   Code = "not_a_directory"
	ErrIsADirectory    Code = "is_a_directory"
	ErrNotEmpty        Code = "not_empty"
	ErrInvalid         Code = "invalid"
	ErrCrossVolume     Code = "cross_volume"
	ErrVersionMismatch Code = "version_mismatch"
	ErrLeaseHeld       Code = "lease_held"
	ErrLeaseLost       Code = "lease_lost"
	ErrQuotaExceeded   Code = "quota_exceeded"
	ErrNoSpace         Code = "no_space"
	ErrDenied          Code = "denied"
	ErrOverloaded      Code = "overloaded"
	ErrUnavailable     Code = "unavailable"
	// Only gateways of another cluster answer. If that is a restore, it needs a new client.
	ErrOtherCluster Code = "other_cluster"
)

// The write may have happened, once, or may yet. Calling again is a new write.
const (
	ErrUnknown        Code = "unknown"
	ErrSessionExpired Code = "session_expired"
)

// A watch cannot go on from its position.
const (
	// Those changes are no longer kept. Start a new watch, and then list what it covers.
	ErrTrimmed Code = "trimmed"
	// The position is beyond the end of this cluster's log.
	ErrFuture Code = "future"
)

// MayHaveHappened reports whether a write that failed with err may have taken effect, or may yet.
// To find out, call [Client.Settle], and then read.
func MayHaveHappened(err error) bool {
	return errors.Is(err, ErrUnknown) || errors.Is(err, ErrSessionExpired)
}

func (c Code) because(why any) error {
	return fmt.Errorf("gridlog: %w: %v", c, why)
}
