# import-misreads-a-listing

**How it showed.** With `--newlines`, a listing with CRLF put a carriage return on every name, and made each directory twice. A tab-separated export became empty files named after whole rows.
Both imports succeeded.

**Cause.** A path is the rest of its record and may hold any byte, so both were valid listings.

**Fix.** A listing is [decoded](typed-files-are-misread.md) like any other text. CRLF ends a line if it ends the first one, and any other carriage return in a line stops the import. A first record that
seems to have columns or stray spaces is refused, before anything is changed. Such a line further on is imported as written, with a warning.

**Options.** Always removing a final carriage return would silently rename macOS's `Icon\r` files. Refusing every odd line would refuse real trees, which have names with tabs, commas and final spaces, and which
earlier builds imported exactly. Another format shows in every record, and a real tree begins with its top directory, so the first record tells them apart. Reading a whole listing before sending any of it
would make every error harmless, but standard input cannot be read twice, and what comes before an error is right and is skipped by the next run.

**What remains.** Columns that are set off by single spaces, or by commas with no number among them, look like a name. A listing in UTF-16 is not sampled, so the cluster spreads it after it has loaded.
Half a surrogate pair in one becomes U+FFFD.

**Test.** The two tests of listings in `cli/tests/commands/typed_files.rs`.

**Cost.** A name with a carriage return needs a listing whose records end with NUL.

**An independent review** tried 15 listings. With NUL, bytes that are not UTF-8, a byte-order mark, CR, tabs and final spaces after the first record were all read exactly or reported, and so were mixed
line endings and two listings joined with a byte-order mark between them. But a first record such as `/report,2024` or `/a,` was refused even with NUL, although the manual promises that such a name may hold any byte.
With NUL, only a tab followed by a number now counts as columns. Still open: lines joined by newlines with one NUL at the very end are one valid name, and are imported as that.

## The three forms that remained

An independent test of suspected wrong answers showed all three, each with "dropped 0".

- **Lines joined by newlines, with one NUL at the end.** A first record is now refused if a later line in it parses as a record.
- **Columns after single spaces.** A line is in doubt if its last word is a number or a date, or if its name has such a word and no extension. So a first line `/Chapter 1` needs the record `/` before it.
- **Half a surrogate pair.** The library replaced it with U+FFFD, and has no strict mode. Dropping every name with U+FFFD would have dropped real ones. Such a path is now dropped and named, unless its record is complete and ends with NUL, as those
  of `export` and `find` do. That also covers a listing that another program has already converted. A strict decoder of our own was tried first, but was a hundred lines of plumbing.

A line ending after the last NUL, which an editor adds, is no longer called a cut-off record. The tests are in `typed_files.rs`.
