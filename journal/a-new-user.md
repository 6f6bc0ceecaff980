# The manual, tried as a new user would

After [the manual was rewritten](the-manual.md), an independent review that had read nothing else of the project followed it from the README to a cluster in three zones with TLS,
and then through [the list for going live](../docs/going-live.md). The program was that of `0f92fe7e`.

Each of six hosts had its own network, host name, `/etc`, `/var/lib` and `/dev/shm`, on one kernel. No systemd ran, so the unit's command was started by hand as the user `gridlog`,
and `systemd-analyze verify` read the unit. The archive was a folder. The builds, the demo, the Rust example, the rotation of logs and a running Prometheus were not tried.

The README's shell session and the four steps of [Deploying](../docs/deploying.md) worked at the first try, as did the lists of targets and the restart of each machine in turn.
No command that failed changed anything.

| Where | The stumble | The mend |
| --- | --- | --- |
| Formatting | `format` says "no running node could confirm that it has never run", just above a warning in bold about lost writes. A new user cannot tell whether to go on | The page says that a new cluster always shows this |
| The first tenant | "A certificate" led to an example that begins with `gridlog up --tls`, which is another cluster. The checklist's link led to a table without a command | A fifth step of Deploying has the commands |
| An archiver or a gateway | No page said which files their machines need. A key that root had copied could not be read by the unit's user | The same step |
| Expiry | The checklist said to note when certificates expire, and no page said when | 365 days, and 20 years for the authority |
| The HTTP ports | The checklist did not say which to close | It does |
| Alerts | Whoever keeps only an archive, as the checklist said, gets `GridlogBackupOld` for ever | The checklist says to take plain backups too, or to remove that alert |
| The site is gone | Both commands of step 3 failed as printed. They looked for `cluster.toml` in the current folder, and lacked the `--host` that a short host name needs. They would also have run as root, outside the service | The step names the folder, the user, the flag and the service. The commands themselves stay, since the case `site-is-gone` types them in |
| Rehearsing that | The runbook begins by stopping the live cluster, gives its authority to a second one, and asks for `latest`, which is refused while the archive grows | A paragraph says what a rehearsal changes |

The mended steps were then followed again, and the rehearsal served the old cluster's files on three other hosts while the old cluster ran.
That showed one more stumble: `restore` warns on each host that it could not note the generation, since the user `gridlog` has no home. The runbook now says why that does no harm.

Left as it is: `trash set --keep` takes only seconds, though `collect on --floor` in the next line of the same example takes `48h`. Its error names the unit.
