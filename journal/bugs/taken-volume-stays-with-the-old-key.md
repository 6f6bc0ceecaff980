# taken-volume-stays-with-the-old-key

**Found by** an independent test of the clients.

**How it showed.** The operator had handed `shop.pem` over and kept no copy. `certs client shop --volume kept --force` succeeded, and the old key still wrote to its other volume.

**Cause.** The `granted:` line was written only if the former file could be read, and had more volumes.

**Fix.** The line is written with `--force`, or if the folder's audit record shows that the name has had a certificate. The former file proves nothing, since an earlier one may have been wider.
The audit record also keeps a name from getting a key of another kind, which would leave the first good. `--read-only --force` fails if nothing shows that the former key was read-only.

**Test.** `a_volume_is_taken_from_a_key_of_which_the_operator_has_no_copy`.

**Cost.** The first `--force` for a client adds a line even if its volumes stay the same, and `health` then asks for `ca.pem` to be copied.
