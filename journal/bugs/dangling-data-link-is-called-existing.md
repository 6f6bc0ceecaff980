# dangling-data-link-is-called-existing

**How it showed.** A data folder that was a link to an unmounted disk was refused with "File exists".

**Cause.** That is what `mkdir` says of a link without a target.

**Fix.** `node`, `format`, `host` and `up` name the link and its target, also if the link is further up the path. Making the target would put the data on the wrong disk.

**Test.** `cli/tests/commands/hosts.rs`.
