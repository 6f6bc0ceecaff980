# replaced-authority-signs-with-its-old-key

**How it showed.** An independent review followed the guide to [replace the authority](../../docs/security.md#renewal), and then ran `gridlog certs renew`. The command succeeded, and overwrote every
certificate in the operator's folder with one that no node accepts. The operator's own was among them, so `gridlog health` could no longer ask.

**Cause.** The guide did not say to replace `ca.key`. The command signed with that key in the name of the first authority in `ca.pem`, and never checked that the two belong together.

**Fix.** The command signs as the authority in `ca.pem` that has the key, and refuses if none does. The guide has the missing step, and says which certificates a new folder lacks.

**Test.** `an_authority_that_is_being_replaced_signs_nothing_that_its_own_folder_would_refuse`, in `transport/tests/endpoint/tls.rs`.

**Cost.** None.
