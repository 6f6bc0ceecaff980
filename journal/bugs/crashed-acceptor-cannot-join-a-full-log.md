# crashed-acceptor-cannot-join-a-full-log

It has the cause, the fix and the tests of [restarted-acceptor-copies-a-full-log-twice](restarted-acceptor-copies-a-full-log-twice.md).
