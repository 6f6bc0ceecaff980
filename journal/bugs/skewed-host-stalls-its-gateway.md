# skewed-host-stalls-its-gateway

**Found by** an independent test of the fix of [admin-call-widens-a-sidecars-key](admin-call-widens-a-sidecars-key.md), which caused it.

**How it shows.** With the clock of a frontend's host two minutes ahead, its gateway's callers wait 2 to 3 s about every 6 s. Nothing is lost.

**Cause.** The sidecar judges a proof by its own clock, which is also the signer's, so it takes the requests. The servers refuse the proof, and drop them without a word.

**Open.** The old bug was worse, so the fix stays. The sidecar could judge by the leader's clock, or the servers could tell it which proofs they have refused.

**Test.** The fault case of this name is expected to fail.
