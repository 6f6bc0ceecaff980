# mistyped-bucket-is-a-folder

**How it showed.** `gridlog backup --to s3:/vault/monday` succeeded, into a local folder named `s3:`. Path libraries make that form out of `s3://vault/monday`.

**Cause.** Whatever had no `://` was a folder. Other schemes, such as `S3://` and `gs://`, were already refused.

**Fix.** A place is refused if any of its names ends with a colon, or if it begins like `s3:vault`, `s3//vault`, an ARN, an Amazon host name or an unexpanded `~`. A folder that exists can still be named by a path
that begins with `/` or `.`, so a backup that went astray can be restored.

**Options.** Refusing every colon would refuse folders that are named for a time of day. Taking `s3:/` for `s3://` would send a restore of an earlier, stray backup to the wrong place.

**Test.** `a_mistyped_bucket_is_not_taken_for_a_folder`, in `backup/src/place.rs`.

**Cost.** None.

**An independent review** found that `me@db1:backups` and an unexpanded `$HOME/b` still became folders, and both are now refused. `db1:backups` still is one, since `daily:monday` may be meant as one.
`file:/tmp/x`, `C:\b` and a space before `s3://` were already refused.
