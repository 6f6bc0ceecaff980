# blank-line-locks-python-out

**Found by** an independent test of the clients.

**How it showed.** A `ca.pem` with empty lines inside a certificate served Rust and Go, and Python called it damaged. Only Rust refused a tab after a marker.

**Cause.** Python handed the text to OpenSSL, for which an empty line ends a header.

**Fix.** See [marked-identity-stops-python](marked-identity-stops-python.md). Rust takes the tab.

**Test.** The fault case `certificates-work-in-every-client`, with `PART=files`.

**Cost.** None.
