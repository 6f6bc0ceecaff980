# cut-listing-shortens-latest

**Found by** an independent test that tried other projects' reported faults on the archive.

**How it showed.** A store said that a listing was cut off and gave no token, or a proxy answered with a page of HTML. `--at latest` restored an old state, and exited with 0.

**Cause.** The S3 library ignores `IsTruncated`, and gives every field of a listing a default.

**Fix.** `bucket/listing.rs` wraps the HTTP client, and refuses a page whose root is not `ListBucketResult`, or that is cut off without a token. That also covers the test for an empty place and the records of generations.

**Test.** `a_page_must_be_a_listing_that_is_whole_or_says_how_to_go_on`, in the backup crate.

**Cost.** Each page is parsed twice.
