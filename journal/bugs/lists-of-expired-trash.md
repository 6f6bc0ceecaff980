# lists-of-expired-trash

The fault case of this name is a test of [expired-trash-stalls-a-lane](expired-trash-stalls-a-lane.md), whose page has the cause and the fix.
It lists a trash of a million expired files, and times the writes of other tenants.
