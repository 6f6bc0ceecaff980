# latest-misses-a-live-site

**Found by** a reading of the code, and then a script on real processes.

**How it showed.** With the archiver stopped, `--at latest` made a new cluster beside one that served. It lacked 322 acknowledged files, and both created the same path.

**Cause.** The command watched only the store, for 3 s.

**Fix.** It also asks the archived acceptors before and after those 3 s, and refuses if one has voted further in the same log. Refusing for any answer would let one survivor block the runbook. If only one has voted further, it looks again after 3 s more: the test failed once when a survivor cast a last vote just after the others were killed. With TLS and no certificate of the old cluster it cannot ask, so it refuses if most of the acceptors' addresses take a connection. It prints the age of the moment. A site that it cannot reach is still not noticed, and nothing could.

**Test.** `latest_is_refused_while_the_old_log_advances_and_not_for_a_survivor`, in the tests of the program.
