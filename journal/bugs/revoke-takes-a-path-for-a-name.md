# revoke-takes-a-path-for-a-name

**Found by** an independent test of tenants and keys.

**How it showed.** `gridlog certs revoke ./shop` said "is revoked", and the key went on working. So did the name of a file whose certificate
had another name.

**Cause.** The command checked only that `NAME.pem` existed, and wrote what was typed into `ca.pem`.

**Fix.** It reads the certificates, and takes a name only if one in the folder has it. If the text leads to a file of another holder, the
error gives that holder's name. `--force` still takes a name with no file, but not a path to a certificate. A name such as `a#2`, whose line
also reads as `a`, needs `--force` too.

**Test.** `revoke_withdraws_the_holder_that_was_meant_or_fails`.
