# large-exchange-is-judged-for-space-first

**Found by** an independent test against a model of the manual. An exchange with a directory that was too large to carry gave `no_space` in one order of its paths, and `quota_exceeded` in the other.

Its cause and fix are those of [exchange-is-judged-for-space-first](exchange-is-judged-for-space-first.md). The redirect that was hidden here asks the client to split the directory.

**Tests.** The fault case of this name, and `a_directory_that_is_too_large_to_carry_is_judged_for_its_quota_first`.
