# A follower looked complete after a timeout

**How it showed.** An independent test that replayed other systems' bug reports waited with `asyncio.wait_for(anext(records), 0.3)`. After one
timeout, `async for` over the same follower ended with no record and no error.

**Cause.** It was a generator, which any exception finishes. So were `list`, `trash`, `read` and a watch's iterator, and the blocking ones looked
complete after an error.

**Fix.** They are objects that keep their place, in `_pages.py` and `watch.py`. A watch's next wait takes up one that was cancelled.

**Test.** `test_interruptions.py`.

**Cost.** A method call for each item.
