# import-takes-a-time-for-a-name

**How it showed.** A listing was made with `%U %G` for `%U:%G`. The group was read as the time, the time became a part of every name, and the exit status was 0.

**Cause.** `Doubt` looked for further columns only after a bare path.

**Fix.** A first record of the full form is refused if its path begins with a time, or is a directory's with a space at an end.
The second sign catches columns of any kind, since `find` begins with the top directory, whose path is empty.
Refusing every path that begins with a number would refuse honest names, such as `1700000000 dump`. So whole seconds count only if the record's own time could be another column.

**Test.** `a_listing_whose_columns_are_out_of_step_is_refused_and_a_name_with_numbers_is_kept`.

**Where it stops.** Two numeric columns that have changed places may still parse. So may a further column of text, in a listing without its top directory.
