# bonded-clone-is-vouched-for

**Found by** an independent review of faults that other systems have reported.

**How it showed.** A machine with bonded network cards was cloned, and the clone got new MAC addresses. After two power cuts, plain words counted for both, and an acknowledged file was gone.

**Cause.** A folder's location had only the cards of `addr_assign_type` 0. Linux gives 3 to any card whose address was set, as a bond does to its ports, so such a machine had no cards at all.

**Fix.** Those cards count too. A bond's port counts by `bonding_slave/perm_hwaddr`, since a bond's own address may be derived from the machine's ID, which a clone often keeps. Any other counts by the address that it was given.
They go into a second file, `cards`. Adding them to `location` would have made every bonded machine a copy of itself after the upgrade, and again after going back. A folder without that file is judged by the first alone, until its acceptor has voted.

**A library** was considered and not tried. `rtnetlink` reads permanent addresses, but the old record still has to be computed from sysfs, so it would have replaced nothing. It would also tell apart two clones whose unbonded cards were set to one address. Those keep their MAC addresses, which is the stated limit.

**Tests.** The case of this name, and the two unit tests in `location.rs`. All use a stand-in for sysfs, and none was run on a real bond.

**Cost.** A card that is set to a random address at each boot makes its folder look copied, so a word for it needs `--only-copy`.
