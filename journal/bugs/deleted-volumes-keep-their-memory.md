# deleted-volumes-keep-their-memory

**Found by** an independent test under stress.

**How it showed.** After 100,000 scratch volumes had each lost a leased file to a rename and been deleted, a state of 0 KiB was resident in 175 MiB.

**Cause.** The note of where a lease went outlived its volume, was not counted, and kept its whole partition in memory.

**Fix.** The notes are counted. A partition that has nothing else is [dormant](../one-count-of-memory.md). A deleted volume's notes are dropped once they are one to two hours old.
They are in no digest and decide no command, so this needs no format.

**Test.** The fault case of this name, `notes_last_for_an_hour_and_then_give_back_all_their_memory` and `the_departures_of_leases_are_counted_and_expire_only_once_their_volume_is_gone`.

**Cost.** A holder that does not use its lease for over an hour after such a rename, and whose old volume is deleted, gets `lease_lost` at the old path.
The note has no end of the lease to go by. A restart begins the hour again.
