# A follower whose output was blocked ignored SIGTERM

**How it showed.** An independent test of streams left the output of `stream read --follow` unread. Only SIGKILL ended it. `watch` had the same code.

**Cause.** The command caught the signal, and its only thread was blocked in a write.

**Fix.** Another thread waits for the signal too, and exits 3 s later with status 1.

**Test.** The fault case of this name.

**Cost.** The last line of such output may be cut short.
