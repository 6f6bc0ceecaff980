# rollback-needs-free-memory

**This bug is open.**

**Who found it.** The fault case `rollback-meets-each-feature`.

**How it shows.** A volume that is out of memory refuses a rollback's deletes and undeletes. The rollback names those entries, and loses nothing. It goes on once the volume has room.

**Cause.** A delete into the trash frees no memory, and adds two notes, one of which has the entry's whole former path.

**What was considered.** Letting such deletes pass would let a tenant that has been stopped multiply its memory, by up to 4 KiB for each entry. Deleting for good would free memory only
in a volume that does not collect, and a rollback could then not be undone.

**Test.** `a_volume_that_is_out_of_memory_is_rid_of_its_newer_files` is expected to fail.
