# A restore that reached one folder under two names was always refused

**How it showed.** An independent review of `two-places-repeat-tokens` restored a backup whose records were reached by a symbolic link. A second mount would do the same.
The restore asked for `--generation`, and then said of any number that it had been used.

**Cause.** It wrote its record under one name, and took it for a rival's under the other.

**Fix.** A record that is exactly what this restore has just written to another folder is its own.

**Test.** `a_restore_that_reaches_one_folder_under_two_names_is_no_rival_of_itself`.

**Cost.** None. The record vouches only for the name under which it was written, so under the other a restore may say that it made none.
