# upgrade-needs-free-space

This is a form of [full-disk-blocks-a-start](full-disk-blocks-a-start.md), whose page has the cause, the fix and the tests.
In an independent review, a node on a full disk exited at its upgrade, where the old program started.
