# later-grant-locks-a-client-out

**Found by** an independent test of the fixes to keys.

**How it showed.** A client that had lost a volume, and was later given one, could not start. The first fix of
old-certificates-keep-their-rights brought this in.

**Cause.** It checked its own certificate against the `granted:` line in its own, older `ca.pem`. The printed steps were also in the wrong
order for a wider grant.

**Fix.** Only the other side checks a grant. The command prints the order that suits the change.

**Test.** `grants_count_though_the_nodes_own_file_is_damaged_and_never_against_their_own_holder`.
