# A store's passing error failed a backup

**How it showed.** On a mock of S3, two seconds of `500 InternalError` failed a backup. So did one `400 RequestTimeout`, which S3 gives when an upload pauses.
An archived backup, whose objects answer `InvalidObjectState`, was blamed on the credentials.

**Cause.** Only 429, 502, 503 and 504 were waited out. The library retries 500 for about two seconds, and 400 never.

**Fix.** Both are waited out like the others, once the store has answered anything. An archived object has a remedy of its own.

**Also tried, and sound.** Every third answer lost, every second request failing, a conflict on a conditional write, a full store, no right to list, and odd characters in the prefix.

**Test.** `an_internal_error_or_a_timeout_of_the_store_is_waited_out`.
