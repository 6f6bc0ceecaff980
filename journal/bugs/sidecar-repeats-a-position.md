# sidecar-repeats-a-position

The fault case of this name is a test of [sidecar-key-poisons-the-log](sidecar-key-poisons-the-log.md), whose page has the cause and the fix.
A sidecar's batch gives two commands one offset, so that two new directories would get one ID.
