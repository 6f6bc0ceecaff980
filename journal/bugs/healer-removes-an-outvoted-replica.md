# healer-removes-an-outvoted-replica

This is a form of [outvoted-replica-is-removed](outvoted-replica-is-removed.md), whose page has the cause, the fix and the tests.
In an independent test, the healer copied a wrong replica and removed the right one, and an acknowledged file then gave `not_found`.
