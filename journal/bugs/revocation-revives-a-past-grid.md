# revocation-revives-a-past-grid

**Open.** An independent test of the fixes found it, and its fault case has the same name.

**Promise.** CHANGELOG and docs/guarantees.md: "A running client or gateway sends nothing to a node whose epoch is below one that it has seen."
The stated exceptions are a client that starts later, and a past grid that has made as many changes.

**Trigger.** TLS. A running `gridlog pipe` has written a file in the new epoch. An unrelated tenant's key is revoked. All nodes are later started from images of epoch 0.
The client follows the past grid, and gets `not_found` for its acknowledged file. 2 of 2 runs. The control, with no revocation, gives `unavailable`.

**Cause** (by reading). `client/src/core/directory.rs`: `note_revoked` sets `may_be_forged` for any revoked name, even a client's, which could forge no membership. A healthy
client fetches no membership, so the flag stays until its next trouble. `learn` then takes the older membership, and `Scout::is_outdated` compares with that.
An idea: fetch the membership at once after a revocation, or count only keys that could have forged one.
