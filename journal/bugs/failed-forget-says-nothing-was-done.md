# failed-forget-says-nothing-was-done

**Found by** an independent test of the clients.

**How it showed.** With one shard down, `stream forget` said "nothing was done", and had forgotten 5 streams of 3,000.

**Cause.** It is one write for each partition, and it reported the first failure as that of the whole.

**Fix.** Once a write has begun, a failure is `unknown`, and the command says to run it again.

**Test.** The case of this name.
