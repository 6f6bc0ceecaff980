# own-feed-drops-a-participants-change

**Found by** an independent test of the clients, with a state machine of its own.

**How it showed.** A transfer changed two accounts, and each described its own balance. A watcher of every topic heard of only one, with no error.

**Cause.** Every participant records at the commit's position. The lane's merge and the client's both took a second entry at one position for a copy, which holds only if all participants describe a command alike, as the file service's do.

**Fix.** Both merges now drop an entry only if its position and its bytes are the same. The changes of one position are sorted by their bytes, so every watcher sees one order, however the partitions lie in lanes.
A position is the only cursor, so neither a page's cost nor a watcher's limit on memory may cut among them. Recorded changes are in no hash and the page's layout is the same, so no format changes.

**Tests.** `a_page_has_each_different_description_of_a_transaction_and_never_ends_among_them` and `each_description_of_a_transaction_comes_once_and_with_all_the_others`.

**Cost.** The bytes of two changes are compared only where their positions are equal. A page or a round can pass its limit by the changes of one transaction.
