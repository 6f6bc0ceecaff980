# slow-pace-shuts-the-window

**How it showed.** A few simulated seeds in 100,000 never finished their clients' work, though no fault was left. In each, the only proxy leader had
`messages_per_second = 500`, a tiny quantum and a patience of 20 or 50 ms. Every slot carried one batch, and batches waited for seconds.

**Cause.** A slot takes half of the proxy's window, and the window is what was chosen in a span of about half a patience. The pause between two slots had
no such bound. Once it was over half of the span, each slot made the window smaller, however long the queue was.

**Fix.** The span is at least four of the proxy's own pauses. So the window can double with each span while there is a queue. With the default settings
the pause is far below a quarter of the span, and nothing changes.

**Test.** The script `a_proxy_that_pauses_for_longer_than_its_patience_keeps_up_too`, which was marked as expected to fail before the fix.

**Cost.** None.
