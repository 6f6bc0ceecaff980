# growth-takes-the-wrong-spare

**Found by** an independent test that began from reading the code.

**How it showed.** A shrunk grid in four zones stayed so, though there was a spare for each column.

**Cause.** The first column took the only spare that fitted the second.

**Fix.** The plan finds a matching, by augmenting paths.

**Test.** `a_column_leaves_another_the_only_spare_that_fits_it`.
