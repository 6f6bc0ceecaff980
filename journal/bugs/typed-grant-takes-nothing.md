# typed-grant-takes-nothing

**Found by** an independent test of the clients.

**How it showed.** `granted: "shop" kept` and `granted: web kept  # lost billing` were accepted and took nothing, while `health` said that all was well.

**Cause.** `granted:` lines had a parser of their own, which split at white space. Quotes became part of the name, and a comment's words became volumes.

**Fix.** `tls/lines.rs` reads both kinds of line, with the same quotes and comments. No line that 0.4.0 took is refused, since that would stop nodes in an upgrade.
What can still be mistyped is reported by `health`: a name that no certificate has, and a remark without its `#`.

**Test.** `a_typed_line_means_what_a_written_one_does` and `a_typed_grant_takes_its_volume_or_is_reported`.

**Cost.** A typed volume whose name has `#`, `;` or `,` now needs quotes. Lines that `gridlog certs` wrote are percent-encoded, and mean what they did.
