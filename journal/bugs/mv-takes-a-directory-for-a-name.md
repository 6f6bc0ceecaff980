# `mv` took a missing directory for a new name

**How it showed.** An independent test that replayed other systems' bug reports ran `gridlog mv --replace FILE /v/archive/` for three files, with no
such directory. Each became `/v/archive` and replaced the one before.

**Cause.** If the target was no directory, the command dropped the slash and went on.

**Fix.** `files/slashes.rs` has one rule for `mv` and `rm`: a path that ends with a slash names a directory. So `mv FILE/ X` and `rm FILE/` are
refused too, as coreutils refuses them. A directory may still take a free name that ends with a slash. That rename is guarded by its ID and never
replaces, so nothing that happens after the lookup can make it destroy a file. A step of `txn` cannot look a path up, so it refuses the slash.

**Test.** `a_path_that_ends_with_a_slash_names_only_a_directory`.

**Cost.** One more read for a source that ends with a slash.
