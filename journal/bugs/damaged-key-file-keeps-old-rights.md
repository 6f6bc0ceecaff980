# damaged-key-file-keeps-old-rights

**Found by** an independent test of the fixes to keys.

**How it showed.** A node whose own `NAME.pem` was cut short took up no new `granted:` line, so a former certificate still reached the
volume that had been taken from it.

**Cause.** Both files were loaded together, or neither.

**Fix.** If the holder's own file fails, `ca.pem` is loaded beside the certificate that is in use, even if that has expired.

**Test.** `grants_count_though_the_nodes_own_file_is_damaged_and_never_against_their_own_holder`.
