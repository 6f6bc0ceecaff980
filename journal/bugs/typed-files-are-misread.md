# typed-files-are-misread

**How it showed.** `gridlog init` took a byte-order mark, `db1,east`, `[gridlog]`, `root@db1` and a heading for hosts, and `Sidecar` for a zone. It counted `east` and `East`, or `db1` and `DB1`,
twice in the tolerance that it promised. In a `--volumes` file, `/acme` or a stray space pinned another volume. Each time it succeeded without a word.

**Cause.** These fields took any text, and each file was read as bare UTF-8.

**Fix.** `gridlog-text` decodes every file that a person may save: hosts, volumes, `cluster.toml`, workloads, listings and PEM files. It is one call to `encoding_rs_io`, which goes by the byte-order mark and
guesses nothing. Hosts and zones have a syntax, on the command line too. A second spelling, a heading or a near miss of a role is refused with its line. A volume's name loses its slashes and
stray spaces, and one that looks like more columns is refused.

**Options.** Folding `East` into `east` silently was rejected, since `--host` and the operator's own tools would then disagree with the file. The checks are not in `Membership::check` or in the reading of
`cluster.toml`, because a cluster that has such names already must still open. Looking each host up would catch more, but `init` is often run where the names do not resolve.

**What remains.** Two different names of one machine, a title such as `Our cluster`, and an `/etc/hosts` line such as `10.0.0.1 db1` are valid lines. The table that `init` prints shows how it read them.

**Test.** `cli/tests/commands/typed_files.rs`, `a_hosts_file_that_could_be_misread_is_refused_at_its_line` in `cluster/tests/config.rs`, and the tests in `cluster/src/volumes.rs`.

**Cost.** A new cluster cannot have a zone such as `rack=1` or `Leader`.

**An independent review** tried no-break and zero-width spaces, `;` comments and other spellings of addresses. The first three were read rightly or refused. `0.0.0.0` and `[::]` were taken for machines, and are now refused.
`localhost` beside remote hosts is still accepted, and its nodes [warn of it](node-listens-on-loopback.md). `localhost` and `127.0.0.1`, or `0x0a000001` and `10.0.0.1`, still count as two machines.

A second review tried `--volumes` files. A byte-order mark, CRLF and no-break spaces gave the clean result. Commas as separators or in numbers, a heading, Latin-1, a NUL, `nan` and a second byte-order mark were
refused with their line. These were still taken for another volume's name without a word: `acme` in curly quotes, `acme ; big`, `acme` with a zero-width space or Ctrl-Z after it, and a `#` comment
after a no-break space. The check was a list of suspect marks, and each review found more. It is now a list of what a bare name may hold: letters, digits, single spaces and `- _ . + = @ : & ~`.
The message names any other character by its code point, and `/NAME/` still takes any name exactly.
