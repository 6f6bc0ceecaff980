# import-takes-a-time-for-a-name

**How it showed.** A listing was made with `%U %G` for `%U:%G`. The group was read as the time, the time became a part of every name, and the exit status was 0.

**Cause.** `Doubt` looked for further columns only after a bare path.

**Fix.** A first record of the full form is refused if its path begins with a time, or is a directory's with a space at an end.
The second sign catches columns of any kind, since `find` begins with the top directory, whose path is empty.
Refusing every path that begins with a number would refuse honest names, such as `1700000000 dump`. So whole seconds count only if the record's own time could be another column.

**Test.** `a_listing_whose_columns_are_out_of_step_is_refused_and_a_name_with_numbers_is_kept`.

## Swapped columns, and listings that are cut off

A reading of the known limits found two more ways to import a wrong listing with status 0.

- **Two numeric columns change places.** Most swaps do not parse, since a mode is octal, an owner has a colon and a time has decimals. For the rest, a first record of a directory is now refused if its size or owner looks like a time
  while its time does not, or like a mode while its mode shuts out its owner. The test above has those forms.
- **A listing is cut between two records.** `export` wrote whole records, so one that failed always left such a listing. It now writes a record's NUL only when the next begins or the walk has ended.
  `what_a_failed_export_has_written_is_refused_as_cut_off` shows it.

A header and an end record were considered. `find` cannot write an end record, and every program that reads an export would meet two records that are no entries.

**What has no fix.** A listing from elsewhere that is cut just after a NUL is, byte for byte, the whole listing of a smaller tree. Likewise, a file's record with two numbers swapped can be the true record of another file.
No reader can refuse the one and accept the other, so only the exit status of the listing's maker shows it.
