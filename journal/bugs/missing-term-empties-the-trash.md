# missing-term-empties-the-trash

This is a form of [none-empties-the-trash](none-empties-the-trash.md), whose page has the cause, the fix and the tests.
An independent test sent `TrashSet` over plain gRPC with only a `path`, which emptied the trash and turned it off.
