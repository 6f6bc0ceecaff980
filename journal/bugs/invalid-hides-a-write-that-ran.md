# The refusal of a repeat hid a write that had run

**How it showed.** An independent test lost the answer to a `txn` of 64 KiB on 128 shards, and split a range off to a 129th before the repeat. Go and
Python both said that nothing was done.

**Cause.** A batcher refuses over 8 MiB of copies as `Invalid`. That depends on the route and is not stored, but both clients took any `invalid` for
the stored answer.

**Fix.** After an attempt in doubt, `invalid` ends a write as `unknown`, as `denied` does. The routing layer reports a refusal that the number of
copies can explain as `overloaded`.

**Test.** "a refusal of a repeat leaves the write in doubt" in `clients/cases/calls.json`, and
`a_transaction_that_is_refused_for_its_copies_is_not_called_invalid`.

**Cost.** A write that really is invalid ends as `unknown` if an attempt's answer was lost. A repeat of the wide `txn` does not get the first answer,
and must be settled.
