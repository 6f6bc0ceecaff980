# second-desk-undoes-a-revocation

**Found by** an independent test of the operator's tools.

**How it showed.** One operator revoked a key everywhere. Another removed a node and copied their own `ca.pem` to all hosts, as the command said. After a restart the key wrote again, and `health` had said that all was well.

**Cause.** Revoked names were remembered only in memory, and grants not at all. A node's status described its file, and not what the file had lost.

**Fix.** A node saves the names and the grants of every file that it has accepted, in `revocations` in its folder. It reports a file that lacks any of them, and logs the lines. A removal warns if the nodes have lines that the caller lacks.

- A refused file adds nothing that is saved, and no member's name is saved. Otherwise one torn or foreign file could keep a node down for good.
- A grant can be replaced, so each name's lines are kept in order. A file that has only the first of them is an older one, and is not followed.
- We did not put revocations in the log, where a restore would undo them. Nor do nodes merge each other's, since one stolen key could then revoke everybody.

**Test.** `an_older_file_undoes_nothing_even_after_a_restart_and_is_reported` and `a_node_saves_nothing_from_a_refused_file_and_no_members_name`.

**Cost.** Undoing a mistaken revocation now also takes deleting that file. Deleting a `granted:` line no longer gives a volume back. Release 0.4.0's `health` shows an incomplete file as one that is refused at line 4294967295.
