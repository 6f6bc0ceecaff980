# Go and Python watchers were never told that they had missed changes

**How it showed.** A watcher of `/` resumed from changes that one shard had dropped. It got no change and no error, and
opened streams in a tight loop for ever.

**Cause.** Both clients threw away the error that ended a stream, and expected the next opening to give it again. But an
opening asks only one lane.

**Fix.** Both read the trailer of the error that ends a stream, and pass on whatever another attempt cannot cure. After
any other failure they back off and move to the next gateway. They report it once streams have been failing for the
client's timeout, with no round answered by the cluster in between.

**Tests.** `test_a_watcher_is_told_that_a_later_shard_has_dropped_its_changes`,
`test_a_watcher_is_told_that_a_later_shard_stays_down`, and their twins in `clients/go/watch_test.go`.

**Cost.** A watcher now gets `unavailable` while a shard that it needs stays down. It loses nothing, and may go on.
