# Adding format 7

Several fixes change what a command does, so release 0.5.0 has a format of its own.

**Which formats to serve.** Serving 5 to 7 would have been the smaller change. But it keeps clients of 0.3.0 alive, and with them the bugs that only they have.
So the release serves 6 and 7, as the manual says of every release, and raises folders of formats 3 to 5 to 6 when it first starts.

**Drafts.** A build had one draft, which stood for format 6. It now needs two: 0.4.0 accepts only draft 4, in folders, manifests, memberships and the handshake.

| Option | |
| --- | --- |
| Number the drafts of each format from 1 | The handshake has one draft and the log's format. A caller could not tell draft 3 of format 7 from a development build of format 6, without also keeping the listener's formats |
| Go on counting, from 5 (chosen) | A draft above 4 is of a later format, so its build writes format 6 as the release does. `Draft::check` is the only rule that changes |

A listener tells each caller its draft of the newest format that the caller serves, so 0.4.0 hears 4 even after `upgrade finish`.

**Tests.** The upgrade cases now roll from 0.4.0, and to a stand-in of format 8. `stopped-upgrade-loses-writes` and `new-node-raises-format-4` also begin with 0.3.0.
A sample of 0.4.0's folders and backups joins the others. The simulator's rolling world goes from 6 to 7, and its stopped world begins in 3, 4 or 5.
