# Go and Python went on trusting an authority that had been removed

**How it showed.** An independent test of the fixes to the clients replaced the authority in a client's `ca.pem`. Go's open connection and Python's
watches went on. With the old one commented out, Python's calls did too (`commented-authority-is-still-trusted`).

**Cause.** Both looked again only at the revoked names. And both found the start of a certificate anywhere in a line, so they took a file with
comments for a damaged one, and kept the last.

**Fix.** Go verifies each open connection's chain against the present file each second, and Python ends a watch's stream at any change of it. A
certificate begins only at the start of a line.

**Test.** `TestAnAuthorityThatIsCommentedOutLosesItsOpenConnections` and `test_an_authority_that_is_commented_out_loses_its_watches`.

**Cost.** Go checks a signature each second for each connection.
