# lone-vote-behind-a-bad-link

**How it showed.** An independent review made one host of three drop every packet of over 1,400 bytes. That host had the active proxy leader and an acceptor. All reads and writes stopped for as long as the fault lasted, in 8 runs of 9.

**Cause.** Only the acceptor on that host had voted for the last large values. Its listing is small and reached the next leader, which then had to propose those values again. The other proxy leader could never fetch them. The leader waited for up to a
minute, as it does for [a value on a thin link](one-large-batch-stops-the-log.md), and its next ballot could hear the same listing. The same happened if the leader heard that acceptor and no proxy leader did.

**Fix.** A leader notes which of the votes that it must recover only one acceptor has shown. If the log waits for such a vote, and the others that promised make a quorum, the leader does not extend its wait. Its next campaign drops that
acceptor's listings. The others then either have the vote, and it is fetched from them, or it was never chosen.

Two rules keep this from going round in circles. A campaign that stalls takes those listings after all. And the term that follows passes over nobody, but waits as before.

**Why it is safe.** The election still needs the complete listings of a quorum. To drop a listing is what the network may do at any time, and the rest only decides when to take a new ballot.

**Test.** Five scripts in `crates/log/protocol/tests/scripts/bad_links.rs`. Three of them fail without the fix, and two show that a vote which is needed is still waited for.

**Cost.** A large value that only one acceptor has shown, and that is slow to fetch, may cost one more election. If it was not chosen, its batcher sends it again.

**What is left.** On real processes a lone vote now holds up the log for 0.8 s. In one of nine such faults a client's writes were still unanswered for 4 s after the log had moved on, which was not traced.
A host with acceptors of several columns was [another bug](votes-behind-a-bad-host.md), and so was [a slow disk](lone-vote-beside-a-slow-disk.md). Their fixes have widened the rules above.
