# certificates-are-not-synced

**Who found it.** An independent review, by reading.

**How it showed.** It was not seen. A power cut soon after `init --tls` or `certs revoke` could have lost the authority's key or the revocation.

**Cause.** Each file was synced and renamed, but its folder was not synced, nor was a new folder's parent.

**Fix.** Both are synced.

**Test.** The case of this name in the fault suite.

**Cost.** One more sync for each certificate.
