# restore-forgets-healing-on

**Found by** an independent test of the operator's tools.

**How it showed.** An operator turned healing off and on in three zones. A restore onto hosts without zones had it off.

**Cause.** The membership has the setting, and not who chose it. So a restore takes a setting for the operator's only if it differs from the default for the original's hosts.

**Open.** The case of this name shows it. No fix has been built. Always carrying the setting over would turn healing on for plain hosts whose operator never asked for it, and off for three zones. Telling the two apart takes a new field in the membership.
