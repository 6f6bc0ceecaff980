# One bad sector in `identity` kept a node from starting

**How it showed.** An independent review of [unreadable-sector](unreadable-sector.md) tried each file of a data folder. If `identity` was garbled or
unreadable, the node exited at every start, though its votes and its checkpoint were sound. It advised emptying the folder, which may be the only copy of
what it holds.

**Cause.** The identity was kept once, and no peer can say whose a folder is.

**Fix.** It is kept twice, in `identity` and `copy-of-identity`. The copy counts only if `identity` is damaged or missing, and is checked in the same way, so another
node's folder is still refused. The owner then writes the damaged file again. If both are damaged the node still refuses the folder, since nothing shows
whose it is, and now advises moving it aside. A folder that has no copy gets one at its next start.

**Test.** Storage's `a_damaged_identity_is_mended_from_its_copy_by_the_owner_alone`, its twin for a missing file, and `a_folder_with_no_sound_identity_is_refused_and_left_alone`.

**Cost.** One more small file in each data folder. At first it also cost two more syncs when a folder was claimed, and with syncs of 2.5 s a new replica then missed the
limit of `slow-replicas-cannot-be-replaced`. So both files now share their syncs, and so do a new folder's membership and genesis.
