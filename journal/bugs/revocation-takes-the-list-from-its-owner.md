# A revocation by root took `ca.pem` from its owner

**How it showed.** An independent review found it by reading. `sudo gridlog certs revoke` left a `ca.pem` that belonged to root. If only its owner or group could read the file,
as after a strict umask, the nodes never saw the revocation, and could not start again.

**Cause.** The file is replaced by a new one, which was given the old one's mode but not its owner.

**Fix.** It gets the old owner and group too, as far as the caller may give them.

**Test.** `a_revocation_leaves_the_list_with_its_owner`. It can show the bug only when it runs as root.

**Cost.** None.
