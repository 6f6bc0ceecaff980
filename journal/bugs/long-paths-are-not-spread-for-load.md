# long-paths-are-not-spread-for-load

**Mended.** A sample now has room for the longest path, and a replica bounds its samples by their bytes.

**Found by** [a comparison of spread and whole volumes](../spread-or-whole.md#deep-paths-is-never-cut).

**How it showed.** The planner never cut the volume of the workload `deep-paths`, whose paths have about 1,400 bytes. Every forecast left all the load in one piece.

**Likely cause.** The planner chooses its cuts from samples of requests, and a sample keeps only the first 512 bytes (`MAX_SAMPLE_BYTES`).

**Test.** `samples_tell_apart_requests_that_differ_only_after_a_long_prefix` was expected to fail, and now passes. It tests the sampler, and not the planner.
