# Format 6, its drafts, and the end of format 4

## The problem

Several fixes for wrong answers change a command's effect or a message, so they need a new format. One format has to serve for all the work up to the next
release, and so keeps changing while builds of it are in use. Two such builds would both say "format 6" and misread each other's bytes.

A study of the code at `db916e27` counted 1,400 lines for old formats in files of their own, and 204 more in 78 live files. It sorted them into three kinds.
Rules of replay must stay, since acceptors hold acknowledged writes that no replica has run. Branches that only chose a message for a peer of 0.2.0 can go.
Old layouts belong at the edge. It also refuted a suspected divergence at `upgrade finish`: that needs a commit in format 4 after a call in format 5,
and a commit always has the format of its own slot. `one_tree/format_4.rs` keeps both of its tests.

## Where the draft goes

Release 0.3.0 decodes a greeting, a reply, a status and a membership strictly, so none of them can gain a field while it may be the reader.
It talks to anybody whose formats overlap 4 to 5. So this build announces 5 to 6 even once the log is in format 6, and clients of 0.3.0 go on working.

| Option | Verdict |
| --- | --- |
| Give each draft a format number of its own, such as 129 | Every mark would carry it for nothing. But formats are ordered, and format 7 would come before it |
| One more fake entry of `former_names` | It would reach clients too, but extends the trick that format 6 ends |
| A field in the greeting | The caller does not know who listens, and 0.3.0 would refuse it |
| A field in the reply, only for a caller that has announced format 6 | Chosen. It names the log's format and the listener's draft |

The handshake is not enough, because a link outlives the rise of the format. So a membership of format 6 names its draft as well, and one of another draft
does not decode. A node then exits, as one of 0.3.0 does that has gone back too late. A node that is still in format 5 is allowed its links for that reason:
if they were refused, it would run on without ever learning why. A client checks again when it gets a membership, since the format may rise after the reply.

A folder's mark is the version of its identity file: 602 for draft 2. A field would lengthen the file, and a full disk is marked by overwriting it in place.
`cluster.toml` needs no draft. Restoring and formatting mark each folder, and the handshake covers a node with an empty one.

## Format 4

The handshake does not keep this build out of a running cluster of format 4, since nodes of 0.3.0 serve format 5 too. So a node whose last membership is of format 3 or 4
asks every member before it opens its folder. If it misses an old node, its leader raises the format to 5, which 0.3.0 can follow, and 0.2.0 never gets a link.

Three guards on format 5 looked like choices of a message, and had to stay. Flags, and the reports that lead to aliases, would put entries into a membership whose layout
has no place for them. The record for an oversize message would be stored in a slot of format 4.

## An unfinished upgrade

`gridlog health` lists it with the severity `ok`. As a warning it would have made the exit status 1 after the last machine, which is just when the manual of 0.3.0
tells a script to wait until all is well.

## What was left

Aliases and flags are fields of a node's membership now. They are plain and not tagged, because a node must refuse what it cannot read, and never skip it.
Clients still get the layout of format 5. The status, and a lock's depth in `most_carried_bytes`, are unchanged. While format 5 is served, a sender needs the old layout anyway,
so a tagged one would be a second layout beside it, and would delete nothing.
A peer's status has since become [an enum in the live code](stalling-hosts.md#a-second-step-one-type-for-a-state-and-a-delay), which is converted where a message is encoded.
