# Steps under one number could crash every replica, and stopped an import

The first fix of [import-outlives-its-session](import-outlives-its-session.md) sent every step of an import under its caller's number. A later step ran although that number had a stored result, and replaced it.
An independent review broke this in two ways. It was never released.

**How it showed.**

1. A client sent a first step and 1,023 more writes, all without a floor. It sent a later step that had to wait for a lock, and then two writes whose floor passed the import.
   When the step ran, the lane panicked with "the newest is kept". Every replica of the shard would have done so, and again at each restart.
2. While a tenant was over its share of stored results, a numbered import of four files in two partitions ended as `unknown` after its whole timeout. At 6d81b22 each session's oldest write went on.

**Cause.** Other mechanisms rely on a number running once, in one partition.

1. A session without a floor keeps a list of its newest numbers. The step's number was the oldest there, so storing its new result made the window forget that very result.
2. The reservation that lets an oldest write through ties its number to one partition. Moving it would need the session table to count steps, or the memory bound would be lost.

**Fix.** That design is undone, and the code that stores results is as it was before. Each step has a number of its own again, and only names its caller's session.
So an import is no longer stopped by its caller's floor either, or by 1,024 writes that overtake it.

**Tests.** `a_numbered_import_goes_through_several_partitions_while_its_tenant_is_over_its_share`, with real processes. The crash was shown by a test of a lane, which could not be kept, since no command can now ask to run under a used number.

**Cost.** See [import-outlives-its-session](import-outlives-its-session.md).
