# batches-keep-going-to-a-deaf-proxy

**How it showed.** The active proxy leader received no packet of over 1,400 bytes. No write succeeded for as long as that lasted, while the spare
was idle and well. With its link limited to 1 Mbit/s, 1 to 2% did.

**Cause.** Peers were judged by pings, which are small and have their own connection. A proxy that received no batches had no queue, so it looked
the quickest.

**Fix.** One rule for every pool of peers (`marks.rs`, `peers/mod.rs`). A mark follows the work that is sent to a peer. If pings overtake it by 100 ms,
the link *lags*, and that adds a second to the peer's delay and distance. The existing rules then move the work. A peer that is paused or cut off answers
no pings either, so it does not lag. An unused link would look well again at once, so it lags until padded marks pass promptly in both directions.
That trial risks no request, and it gets longer if the link passes it and then fails its work.

**Test.** The scripts `batches_leave_a_proxy_that_large_messages_do_not_reach`, `a_new_leader_does_not_keep_asking_a_deaf_proxy_to_recover_a_vote` and
`a_proxy_whose_link_has_been_mended_is_ready_when_the_others_goes_bad`, the unit tests of `marks.rs`, and the fault suite's case with both faults.

**Cost.** A peer whose link has lagged is avoided for at least a second. While any of its links lags, a node spends up to about a tenth of its time on trials.
A link of under about 90 Mbit/s that has been overloaded three times in a row may count as lagging for 30 to 90 s.
