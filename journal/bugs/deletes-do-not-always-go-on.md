# deletes-do-not-always-go-on

**Found by** a reading of the manual.

**How it showed.** The manual says that deletes always go on in a volume that is out of memory. In one that keeps a trash, a delete gives `no_space`. A `permanent` one goes on.

**Cause.** An entry in the trash keeps its memory, and needs some more for its former path.

**Open.** No fix has been tried. The next step is to count that room in advance, as is done for dead files.

**Test.** The fault case of this name is expected to fail.
