# raising-the-floor-ends-overwrites

**Found by** an independent test of rollback and collection.

**How it showed.** `gridlog collect on /acme --floor 72h` turned `--overwrites` off without a word. A rollback could then not return a file's former data, and no collector heard of that data.

**Cause.** The command sent the absent flag as "off", and no command showed the setting.

**Fix.** `collect on` reads the present setting, keeps whatever is not given, and prints the result. `--no-overwrites` turns them off. It never sends back a floor that it has read, since another operator may just have raised that.
`remains` has a column for overwrites. From log format 7 on, a program's plain `collect_set` keeps the overwrites of a volume that has a floor too.

**Test.** `a_setting_that_is_not_given_stays_as_it_is`.

**Cost.** `collect on` makes two reads more.
