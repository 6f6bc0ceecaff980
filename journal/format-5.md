# Format 5

Many fixes since 0.2.0 change what a logged command does. A replica with such a fix would disagree with one without it, and with its own
journal. So they apply only from the slot at which `gridlog upgrade finish` raises the log to format 5. The namespace asks
`format_4::governs` wherever its rules differ.

## Testing against the real release

The upgrade cases used to run this release against a stand-in for the next one, built from the same source. That cannot notice a fix that
forgets its format, since both sides have the fix. `tools/old-releases/build` now builds the earlier releases from the history, and the cases
upgrade from the real 0.2.0. The runs with the stand-in remain, as the variant `NEXT=1`.

An ordinary load reaches few of the changed rules. The case `fix-forgets-its-format` therefore sends the requests in
`harness/changed_rules.py` to the old release, to a mixed shard and to the new release, and has each release replay the other's journal.
A rule that nobody adds to that list is not checked. Of its 144 requests, 20 end otherwise after the upgrade.

To see that it can fail, we made `format_4::governs` false for format 4. The first upgraded replica then refused to start, since its journal
replayed to another state, and the case failed. That plants all the namespace's rules at once. We have not planted them one by one.

## What is not behind the format

The files in which a slow disk mirrors its commits belong to one acceptor, and change no command. Release 0.2.0 runs on a folder that has them.
