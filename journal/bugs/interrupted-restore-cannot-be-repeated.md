# interrupted-restore-cannot-be-repeated

**Who found it.** It was a documented limit.

**How it showed.** A `restore --data` that was cut short after it had recorded its acceptors was refused when it was run again.

**Cause.** The records could not be told from those of a restore that had served.

**Fix.** The mark of an unfinished restore now holds the name under which it records its acceptors. A repeat that finds the mark takes the same name, and empties the folders that were begun. It refuses if any of those nodes has been started, which `gridlog node` allows.

**Test.** `a_restore_that_fails_in_its_last_step_can_be_repeated_unless_a_node_has_started`.

**Cost.** An image of a disk that is taken during that last step could be restored a second time. Running nodes would still object.
