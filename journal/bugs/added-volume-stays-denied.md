# added-volume-stays-denied

It has the cause, the fix and the test of [changed-grant-denies-following-a-lease](changed-grant-denies-following-a-lease.md).
