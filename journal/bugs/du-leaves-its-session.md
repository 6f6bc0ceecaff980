# du-leaves-its-session

This is a form of [kv-command-leaves-its-session](kv-command-leaves-its-session.md), whose page has the cause, the fix and the tests.
An independent test of the commands found it. Each `gridlog du` of a directory in over 16 partitions left a session open for 90 s.
