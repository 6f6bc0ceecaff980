# missing-newline-ends-a-revocation

**Found by** an independent review of the files that operators type.

**How it showed.** `revoked: shop` was typed with no last newline, and worked. Appending a new authority joined its first line to that name. After a restart the key was served again, and `health` was silent.

**Cause.** All three readers passed over whatever they did not understand, as PEM readers do. So did `revoke: shop`, `revoked: web3 shop`, a name on the next line, and an appended CRL.

**Options.**

- Refusing only a marker with other text on its line mends the one report, and none of the others.
- Reading more generously, with every word as a name, would let `revoked: shop by admin` lock the operator out.
- A separate file of revocations would leave only PEM for the libraries. But a host could then be set up without it, and release 0.3.0 would not read it.

**Fix.** Every line is understood or refused by its number. What `openssl` prints above a certificate is allowed, since an own authority often comes with it. A line that is accepted revokes the same names as before, unless it is one quoted name with a comma or a comment sign, so old and new nodes agree on the list's hash.
A running process takes the names from a refused file and nothing else. Its status gives the line in place of the hash, with a count of zero, so no message changed.

No reader can know that `shpo` is a slip. So `health`, in the folder where certificates are made, names an unquoted name that no certificate and no audit record has.

**Tests.** `clients/cases/revocations.json` in all three languages, and `a_file_that_comes_to_be_refused_ends_no_revocation_and_may_still_add_one`.

**Cost.** Free text in `ca.pem` needs a `#`, and an unusual name needs quotes.
