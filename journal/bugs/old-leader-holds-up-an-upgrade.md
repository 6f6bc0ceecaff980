# A leader of the old release held up an upgrade

**How it showed.** One acceptor had voted for the new format when a leader was started with the old program. That leader neither won nor gave up, and said nothing of the cause.

**Cause.** An acceptor's listing shows each vote for a membership, and a membership of a later format does not decode. Only a message that was itself such a membership ended the node. Any other counted as malformed.

**Fix.** A node exits with the cause if any message from a server fails to decode for that reason. That covers an old proxy or acceptor that is sent the proposal, too.

**Options.** Parsing each kind of message up to its membership would repeat the layouts of five messages, and miss the sixth. The codec's errors carry no detail, so the membership's decoder notes the format in a thread-local cell.
The vote may never be chosen, so the exit can be needless. But only `upgrade finish` makes such a vote, and that command ends rollback.

**Tests.** `a_node_learns_of_a_later_format_from_a_vote_for_it`, and `interrupted-upgrade-loses-writes` with `STEP=lead`.
