# atomic-flag-in-format-3

**Found by** a review of the change to format 4. It was never seen.

**How it could show.** A hand-made import with the atomic flag did not decode in format 3, and so locked nothing. A later release that replayed it took locks, and could reach another state.

**Cause.** `Transactions::locks` was not told the format.

**Fix.** The buffer of locks has the command's format, also when a queue is restored from a snapshot. A new parameter would have broken every state machine. Such an import locks nothing before format 4,
and neither do the operations of format 5 before that.

**Tests.** The last two in `one_tree/format_4.rs`.

**Cost.** None.
