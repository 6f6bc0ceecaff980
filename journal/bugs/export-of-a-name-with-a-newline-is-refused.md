# export-of-a-name-with-a-newline-is-refused

**Found by** an independent test of the fixes to import, export and collection.

**How it showed.** The export of one file, whose name had a newline and then the text of a record, was refused by `import`.

**Cause.** `import` doubts a first record that looks like several lines of records.

**Fix.** `export` writes such a record in JSON, by the same function that `import` judges with.

**Test.** The fault case of this name.
