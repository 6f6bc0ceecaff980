# rollback-undoes-an-unrelated-delete

**Who found it.** An independent test of rollbacks.

**How it showed.** A rollback looked inside a newer deleted directory, and left an older file from elsewhere alive under a temporary name. The dry run had said that there was nothing to do.

**Cause.** Nothing recorded that an entry had come from the trash, so each older ID was spared as one that had been moved in.

**Fix.** A staged name says where its entry came from. What is not wanted goes back to the trash in one write, before anything of it gets a tenant's name. A dry run names the directories that a real run would open.

**Test.** `what_else_a_deleted_directory_held_goes_back_to_the_trash_with_it`, and the random histories.

**Cost.** An opened directory still gets a new term in the trash, and its path there is the end of a staged name.
