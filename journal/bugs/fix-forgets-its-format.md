# fix-forgets-its-format

The fault case of this name was written to check a promise, and is not the reproduction of a bug.
It demands that this release and the last give the same results until `upgrade finish`. [Format 5](../format-5.md) explains it.
