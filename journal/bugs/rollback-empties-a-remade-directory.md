# rollback-empties-a-remade-directory

**Who found it.** An independent test of the core.

**How it showed.** While a rollback read the tree, a tenant deleted a directory, made it again and wrote a file there. The rollback deleted that file, left the old ones in the trash, and exited with 0.

**Cause.** A list goes by a path. The rollback took the new directory's entries for those of the old one, whose ID it had read at that path.

**Fix.** After listing a directory it checks the ID at that path. A directory that has changed, or that is both in the tree and in the trash, is named, and nothing is then called gone.

**Test.** `a_directory_that_is_made_again_while_the_tree_is_read_is_named_and_left_alone`, and `no_write_that_comes_between_two_requests_is_lost`.

**Cost.** One more read for each directory.
