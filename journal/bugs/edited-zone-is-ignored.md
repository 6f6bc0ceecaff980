# edited-zone-is-ignored

**Found by** an independent test of the operator's tools.

**How it showed.** An operator corrected a machine's zone in `cluster.toml`, as the manual allows, and restarted every node. If the membership had
ever changed, the edit was ignored. `health --may-stop` then called a zone safe to stop that had two acceptors of three.

**Cause.** A node carried only edited addresses over to a later membership.

**Fix.** The leader logs the edit, in a change of its own. Correcting the zone in each node, as is done for addresses, was rejected: state hashes
cover a membership's zones. A node remembers the old zone until it has seen the edit logged, so a second restart does not lose it.

**Test.** `a_zone_that_was_edited_in_the_file_is_logged_once`.

**Cost.** One more change of membership, and so one election.
