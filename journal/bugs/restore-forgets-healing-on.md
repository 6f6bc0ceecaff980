# restore-forgets-healing-on

**Found by** an independent test of the operator's tools.

**How it showed.** An operator turned healing off and on in three zones. A restore onto hosts without zones had it off.

**Cause.** The membership has the setting, and not who chose it. So a restore took a setting for the operator's only if it differed from the default for the original's hosts.

**Fix.** It always carries over, which is what the manual says of the layout. A field for who chose it would have needed a format, a field in the manifest and one in `cluster.toml`, and would not have helped older backups. Spares that the original lacked still turn healing on, and a write quorum of one turns it off.

**Test.** The case of this name.

**Cost.** A cluster that never healed does not begin to when it is restored into three zones.
