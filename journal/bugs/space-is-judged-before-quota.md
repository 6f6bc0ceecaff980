# space-is-judged-before-quota

**Found by** an independent test of the namespace.

**How it showed.** In a volume that was out of memory, an `undelete`, an exchange or a replacing rename that would also pass a quota gave `no_space`. The manual puts `quota_exceeded` first.

**Cause.** A compound write judges memory with each leg, and the quotas only for the whole.

**Fix.** From format 5, a write that lacks memory is planned again as if it had some. Its quotas are judged as usual, and it gives `no_space` if they let it pass. A `txn` keeps its own documented order.
A write that cannot be planned without a further vote, as when it moves a split directory with many routes, gives `no_space` at once.

**Test.** The fault case of this name, and `from_format_5_a_compound_write_that_lacks_both_gives_the_quotas_error`.

**Cost.** Such a refusal can take one more round of votes.

**Not examined.** After the fix, an independent recorder still counted 30 answers of `no_space` where it expected a quota's refusal, in one run on a full shard: 19 exchanges, 9 transactions and 2 renames.
