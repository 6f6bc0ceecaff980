# one-large-batch-stops-the-log

**How it showed.** The proxy leaders could send 5 Mbit/s, and carried a light load in 1 ms. One import of 500 KB, which needs about 4 s of that
link, then stopped all writes for as long as the run lasted, through up to 157 elections. A simulated flood of large votes did the same.

**Cause.** Five timers put a second copy of a large message on a link that was still sending the first: a round of voting, a batcher's batch, a
replica's votes, the fetch of a vote after an election, and the election itself. The leader gave a slot 2 s at most, and forgot its back-off
with each commit, so a value that needed longer was begun again for ever.

**Fix.** A *mark* is a small message behind the large one, which the peer returns on the same connection (`marks.rs`). Each of the first four
timers now repeats a message of over 16 KiB only once a later mark has come back. A proxy says in its pong that a value is still crossing a link.
The leader then waits for up to a minute, and does not hand over. If another proxy seems better, the leader tries that after 400 ms as before, but
its waits grow with each ballot in which a value was slow to cross, and that count fades only with time, [unless waiting has never helped](returning-bad-link-is-waited-out.md) (`leader/holes.rs`). A batch waits twice as
long before each further move to another proxy. A payload that is larger than the proxy's window takes the relayed path, since its assignment would
expire on the way and it would be sent twice.

We suspected the transport's limit of 700 ms without an acknowledgement too. Raising it to 10 s shortened the outage by no more than runs differ,
also behind a queue of 1.5 s, and it would slow the recovery from every partition. So it stays.

**Test.** The first five scripts of `crates/log/protocol/tests/scripts/bad_links.rs`, the replica's
`large_votes_are_not_repeated_while_a_copy_may_be_on_the_link_or_in_a_long_queue`, and the fault suite's case. In that case service now returns 7 to 11 s
after the import begins. It took up to 18 s where pings wait in the same deep queue as the data.

**Cost.** Two more messages on the wire, and a mark and a receipt every 50 ms on each link that carries work. A proxy that is slow with a large
value cannot be told from one with a bad link, so the value may cross two proxies' links, and the log waits for it meanwhile. A large value that was
lost is repeated one round trip and 25 ms later than before. After several ballots with slow values, a frozen proxy is given up after up to 2 s and not 100 ms,
until those ballots are forgotten, at one in 30 s.
