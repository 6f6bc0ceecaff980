# unreadable-vote-sector

**How it showed.** One sector of an acceptor's newest segment gave `EIO`. It held no vote. The acceptor exited at every start, beside two
sound peers.

**Cause.** Recovery read each segment whole, and any error of that read was fatal.

**Fix.** After `EIO` the segment is read a page at a time, and the pages that fail are tried again for two seconds. One that still fails
counts as garbled. Beyond the mark that is a torn tail, and the acceptor stays whole: one power cut can leave such a page on every node.
Before the mark it is damage, and the acceptor catches up. A file with such a page takes no more writes and is never recycled. It is kept
until the log is whole again, in case the fault passes. The log writes only whole pages, since the kernel must read a page to write a part
of it. The folder's `identity`, `genesis` and `membership` files are read in the same way.

**Test.** Storage's `an_unreadable_page_that_holds_no_vote_costs_nothing_and_its_file_is_not_used_again`,
`a_segment_that_cannot_be_read_is_kept_until_the_log_is_whole_again` and `a_read_error_that_passes_costs_nothing`, and the simulator. The
planted bug `read-errors-are-fatal` takes the fix out.

**Cost.** A start takes two seconds longer for each read that meets such a page. An acceptor whose votes stay unreadable for longer than
that must catch up, even if they can be read again later.
