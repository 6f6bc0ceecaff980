# forced-revoke-takes-a-file-name

**Found by** an independent test of the fixes to keys.

**How it showed.** `gridlog certs revoke shop.pem --force` said "is revoked", and the key went on working.

**Cause.** With `--force`, only a text with a slash was taken for a file.

**Fix.** A text that ends in `.pem` is too. It is looked for in the folder of certificates and in the present one, with and without that
ending.

**Test.** `revoke_withdraws_the_holder_that_was_meant_or_fails`.
