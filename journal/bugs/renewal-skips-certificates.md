# renewal-skips-certificates

## How it showed

Found by reading. `gridlog certs renew` promises to replace every certificate in the folder. It passed over a
file that was damaged, unreadable or renamed, and exited 0. That holder's certificate would then expire.

## The cause

The list of holders left out whatever it could not parse.

## The fix

The command first looks for such files, names one and renews nothing.

## The test

`a_renewal_passes_over_no_certificate` in `crates/cli/tests/commands/bad_input.rs`.

## The cost

Other `.pem` files must be kept out of the folder.
