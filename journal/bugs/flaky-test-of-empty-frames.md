# flaky-test-of-empty-frames

**How it showed.** The transport's test `empty_frames_and_tiny_tls_records_are_charged_for` failed about one run in twenty.

**Cause.** The test was wrong. It counted all that a quiet tenant was served while another thread was still starting to write,
and demanded over 100. With a prompt thread the count was exactly 100. So it passed only through that delay, which could also
have made it pass with no charge at all.

**Fix.** The test writes all its bytes before the node takes another turn. It then counts what the quiet tenant is served until the
other tenant's *next* request is served, since that is where a charge shows. No thread or clock has a part in the count.

**Test.** The same test. In 60 of 60 runs it counted 95 for empty frames and 4,474 for tiny records. With the two charges taken out of
`read_requests` it counts 11 and 476, and fails. The limits are 80 and 1,000.

**Cost.** None.
