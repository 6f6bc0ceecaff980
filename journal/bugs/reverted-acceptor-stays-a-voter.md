# reverted-acceptor-stays-a-voter

The fault case of this name is a test of [running-machine-is-resumed](running-machine-is-resumed.md), whose page has the cause and the fix.
It shows an acceptor that it has gone back in time. It also covers a part of [reverted-leader-poisons-its-acceptor](reverted-leader-poisons-its-acceptor.md).
