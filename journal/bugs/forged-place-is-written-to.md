# A backup and a restore wrote to any folder of records that they were told of

**How it showed.** An independent review of `two-places-repeat-tokens` gave one cluster's node the address of another cluster's records. The next backup
wrote a link there, and a restore wrote generation 31, which is the last. By reading, an address could also make them open `anchor` in any folder, or
use a bucket name such as `host#`, which with virtual-hosted requests names another host.

**Cause.** Addresses come from nodes, manifests and links, and were used unchecked.

**Fix.** An address is followed only if it is an absolute path or a plainly named bucket, and ends in the name of this cluster's own folder of records.
Any other counts as out of reach, so the restore names it and asks for `--generation`.

Whoever has an administrator's or a server's key, or may write to a backup, can still name a bucket of their own at the operator's endpoint, or make restores need `--generation`.
All that is written there is a generation, a cluster's ID and the addresses of records.

**Tests.** `a_forged_place_leads_nobody_to_the_records_of_another_cluster` and `an_address_can_name_no_other_host_and_no_other_folder`.

**Cost.** None.
