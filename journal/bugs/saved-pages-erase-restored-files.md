# saved-pages-erase-restored-files

**Who found it.** The manual was tried as a new user would.

**How it showed.** A store saved its pages of dead files outside the cluster, as the manual advised, and erased their contents after a long wait. A directory was deleted by mistake, and a backup was restored.
All 50 restored files lost their contents when the wait ended.

**Cause.** The advice. A restore takes back the deaths, but not a copy of them that is kept elsewhere.

**Fix.** A saved page is now the contents of a file in the same cluster. The collector lists a page, makes that file, and forgets the page, in that order, and a backup is of one position.
If the backup has the file, it has the deaths. If it lacks the file, it lacks the forgetting too, so each entry is alive or is listed again. Nothing is lost, and nothing leaks.
`collect_slowly` in the example store does this. backup.md also says to stop the old collectors, and to throw away pages that are kept outside.

**Options.** Dropping every saved page at a restore is safe, but leaks the contents of a whole wait. A position of death in each entry would change the wire and three clients, and would still need the operator to act at each restore.

**Test.** `test_no_blob_is_lost_or_leaked_through_a_restore`. The first script follows the old advice, so it still loses its files.

**Cost.** One more volume, with one file for each 1,000 dead ones.
