# full-acceptors-never-rejoin

**How it showed.** The log filled the acceptors' disks, and then the power failed. With every node back, reads and writes were
refused for good. Two acceptors stayed at "copying its column's votes", though they lacked only a few no-ops.

**Cause.** A full acceptor copied nothing, so it never became a voter. Replicas fetch only from voters, so they could not advance,
and nothing was trimmed.

**Fix.** A full acceptor copies, one fetch at a time. The vote log now also reports when it is *exhausted*: when it has reached
the room that it leaves for a replica, or has only its reserve. Copies and recovered values then share 3 MiB of the reserve, with
a page of padding counted for each write. A copy that does not fit is dropped whole, and is fetched again once the trim point or
the room has changed. Only votes that are still wanted count against that room, so a repeated answer takes none. The acceptor still becomes a voter only when it holds everything.

A leader that finds too few voters sends a new trim point straight to the acceptors, since no slot would carry it. A full acceptor
records the committed slot as soon as that covers more of its votes, so that a power cut does not have them all cast again.

**Test.** The scripts `full_acceptors_vote_again_after_a_power_cut`,
`an_exhausted_acceptor_copies_no_more_than_leaves_room_for_promises` and `a_full_disk_records_that_its_votes_are_committed`. The
fault suite's case of this name.

**Cost.** None. Larger disks are still needed if, after a power cut, too many acceptors lack more than fits and nothing can be
trimmed.
