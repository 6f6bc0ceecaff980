# replicated-bucket-repeats-tokens

**Who found it.** An independent test of the operator's tools, with a mock store.

**How it showed.** A bucket was replicated to a second store with its objects' times, and the backup was restored from each. Both restores took generation 1.

**Cause.** A folder of records is known by its endpoint, among other things. That was read from `AWS_ENDPOINT` alone, although `AWS_ENDPOINT_URL_S3` overrules it.

**Fix.** It is the endpoint in force.

**What remains.** A copy that keeps its times behind the same endpoint is [a rollback](rolled-back-records-repeat-tokens.md).

**Test.** `a_bucket_is_known_by_the_endpoint_that_overrules_the_other`.

**Cost.** Records that release 0.2.0 wrote through `AWS_ENDPOINT_URL_S3` now pass for a copy, so restores from there need `--generation`.
