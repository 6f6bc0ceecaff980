# `pipe --in-flight` overlapped a write that follows a lease with lines about its file

**How it showed.** An independent review ran random scripts once in order and once with 256 lines in flight. In all eight scripts, a `stat` of a renamed
and leased file gave different sizes in the two runs. No other answer differed.

**Cause.** A write with `id` and `token` reaches its file wherever renames have taken it in the volume. But the line locked only the path that it named,
so lines about the file's present path did not wait for it.

**Fix.** Such a line locks its volume. The test `only_a_write_and_a_line_at_above_or_below_its_path_wait_for_each_other` failed without that.

**Cost.** These lines overlap with no other line of their volume.
