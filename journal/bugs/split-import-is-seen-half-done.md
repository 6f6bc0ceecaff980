# split-import-is-seen-half-done (open)

## How it shows

In a volume that is not split, one `import` is one command, and a listing shows all its entries or none. In a split volume a
listing can show any first part of them. The documents admit that. But promise D14 says that splits show in no answer, and the
cluster splits volumes unasked, so it is a bug.

Nothing is lost or done twice. Each state that others see is one that an import which stopped there would leave, as D16 allows.

## The cause

The client library sends such an import in steps, one for each run of entries that have the same owner. Each step is a command.

## What a fix would take

The import would have to be one transaction among all the owners of its entries. The present transactions cannot carry it.

- A transaction has one round of votes. Whether an entry is created depends on all those before it, since any error stops the import
  and quotas are shared. So each owner would have to vote the facts of every entry, and every participant would judge the whole import.
- A vote is limited in size, and a transaction has at most 1,024 participants. The command is also copied once for each shard, within
  8 MiB. A valid import can pass each of these limits, and would then have to be refused. The split would still show in an answer.
- Locks would be held on every path of the import, and bulk loads would go at the pace of transactions.

The other way is to run imports in steps in whole volumes too. That would hide the split only by giving up what whole volumes now have.

So a fix needs a new kind of transaction and a smaller limit on imports. That has not been built.

## The test

The case of this name in the fault suite, which is expected to fail.
