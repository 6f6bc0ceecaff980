# undecided-change-has-old-addresses

**How it showed.** By reading. A change of membership is undecided when a cluster is stopped and [given new addresses](readdressed-cluster-cannot-start.md). The first election finds the change and makes it, and it has the old addresses. A node that had started
once since the edit corrected them. One that had started twice, or with an empty folder, took them, and could not listen or be reached. No data was lost.

**Cause.** A change repeats every member's address, and did not say which of them it meant to change. So a node that no longer remembered the edit could not tell this change from a `member move` back to an old address.

**Fix.** The leader lists in each change the members that it moves. A change comes out of the log in two places: at the leader that has it chosen, and at a replica that applies it. There, every other member keeps its
address, if the node's membership and its file agree on that address. The leader announces the corrected membership, so the other nodes need no rule. Nothing has to be remembered, so it holds for an empty folder too.

A member that was added or moved has no line in the file to agree with. Its entry in `[addresses]` overrules the log, as before.

**An undecided `member move`** still brought back an address of the old site, and the guide made an exception of it. The procedure was at fault: it had the operator list only the members that *were* moved.
Nobody who has stopped a cluster can tell whether its last move was decided, and if it was, the member needs an entry in `[addresses]` anyway. So no rule in the nodes could spare the operator that entry, and
step 3 now asks for one for every member whose move was attempted. The script `an_undecided_move_gives_no_address_to_a_member_that_is_listed` follows it. So does the case of this bug's name, which kills real
processes between the votes and the decision. Without the entry both fail.

**Test.** The script `a_change_that_was_undecided_gives_its_addresses_only_to_the_members_that_it_moves` fails if either place is left out. `a_change_that_was_undecided_does_not_undo_new_addresses_after_another_restart`, in `crates/log/node/src/joining.rs`,
was the open bug's test.

**Cost.** A membership has one more field. A replica that was never given the edited file used to learn the new addresses from the next change. It may now keep the old ones until it has the file.
