# restarted-witness-forgets-a-revert

This case tests the part of [witness-forgets-a-revert](witness-forgets-a-revert.md) that is fixed.
