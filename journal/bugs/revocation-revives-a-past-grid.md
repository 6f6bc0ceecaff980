# revocation-revives-a-past-grid

**Who found it.** An independent test of the fixes found it, and its fault case has the same name.

**Promise.** CHANGELOG and docs/guarantees.md: "A running client or gateway sends nothing to a node whose epoch is below one that it has seen."
The stated exceptions are a client that starts later, and a past grid that has made as many changes.

**Trigger.** TLS. A running `gridlog pipe` has written a file in the new epoch. An unrelated tenant's key is revoked. All nodes are later started from images of epoch 0.
The client follows the past grid, and gets `not_found` for its acknowledged file. 2 of 2 runs. The control, with no revocation, gives `unavailable`.

**Cause** (by reading). `client/src/core/directory.rs`: `note_revoked` sets `may_be_forged` for any revoked name, even a client's, which could forge no membership. A healthy
client fetches no membership, so the flag stays until its next trouble. `learn` then takes the older membership, and `Scout::is_outdated` compares with that.

**Fix.** The directory keeps, for each address, the names that have answered there and the latest epoch that they showed. A revocation drops only the addresses of that name, and an older
membership is taken only if no remaining address has shown a later epoch. Fetching at once after a revocation was the other idea. It fails if the nodes are down just then.

**Test.** The case, and `a_revocation_takes_a_client_back_only_past_what_revoked_keys_alone_have_shown`.

**Cost.** If two stolen keys have both shown a forged epoch, a client recovers only once both are revoked.
