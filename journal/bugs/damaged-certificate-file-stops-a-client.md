# A certificate file that was cut short stopped a client

**How it showed.** An independent test of the Go and Python clients cut `ca.pem` short under Python and `NAME.pem` under Go. Each client then failed
until the file was mended.

**Cause.** They used whatever the file held.

**Fix.** Both keep the last `ca.pem` in which every certificate parses, and the last `NAME.pem` whose key fits its certificate. Unlike a node, neither
looks at the new certificate's dates or name.

**Test.** `test_files_that_are_cut_short_are_ignored` and `TestCertificateFilesThatAreCutShortAreIgnored`.

**Cost.** A Python client whose files are damaged from the start fails when it is made.
