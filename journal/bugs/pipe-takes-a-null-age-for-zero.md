# `pipe` took a null age for zero

**How it showed.** An independent test of the fixes to the clients sent `collect_list` with a `min_age_s` of null, and was given files of age 0.

**Cause.** Any field that may be left out could also be null.

**Fix.** Null is refused in the four fields whose defaults can destroy something.

**Test.** `a_null_is_not_taken_for_a_default_that_destroys`.

**Cost.** A script must leave those fields out instead.
