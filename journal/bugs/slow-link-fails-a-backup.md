# slow-link-fails-a-backup

**How it showed.** At 1.6 Mbit/s an 8 MiB part was sent again and again until the backup failed. A bucket with Object Lock refused every upload. A missing `AWS_ALLOW_HTTP` gave only "builder error".

**Cause.** object_store's defaults: 30 s for a whole request, no checksum, and errors without their sources.

**Fix.** The bucket has an HTTP client of its own, which sends in pieces of 16 KiB and gives up only when nothing has moved for `--timeout`, twice. Uploads have SHA-256 checksums. Variables are trimmed and checked
before any request, and S3's usual errors get a remedy that names one. A missing bucket is no longer taken for a missing object, and objects that mark folders do not make a place occupied.

**Options.** The library's `read_timeout` runs until the response begins, so it fails a slow upload just the same. A timeout in proportion to the size would wait for hours on a store that hangs.
`Content-MD5` suits more stores, but the library cannot sign it for a plain upload. Leaving every empty object out of a listing was rejected, since no record of a generation may ever be hidden.

**Test.** The tests in `backup/src/bucket/` and `backup/src/place.rs`.

**Cost.** A store without checksums needs a variable.
