# import-loses-times

## How it showed

`gridlog import` exited 0 with three kinds of wrong time. A volume got the time of the import. So did a directory
that was listed after its entries, as by `find -depth`. A time before 1970 became 1970, and nothing was said.

## The cause

Only an import that creates an entry could give it a time. A volume is made by `mkdir`, and a directory that is
listed late has been made already. The parser clamped times without telling its caller.

## The fix

`Op::SetDirectory` is a `set_attr` of a directory that gives the time too. It is routed, locked and authorized as
`set_attr` is, and names the version that it replaces. The command sends it for a directory that has the listed
mode and owner but another time, and for a placeholder as before. It decides by what it finds, so a second run
finishes what a stopped one left. No file's time can be changed this way.

An entry whose time cannot be stored is still imported, with the nearest time, so that nothing below it is lost.
It is named and counted as dropped.

## The test

`volumes_and_directories_get_their_times_wherever_the_listing_has_them`,
`split_directories_take_their_listed_times` and
`an_entry_whose_time_cannot_be_stored_is_imported_and_named` in `crates/cli/tests/commands/import.rs`.

## The cost

One more kind of command in the log, as the last variant, so old journals replay as before. Each listed volume
takes one more read and one more write, and begins at version 2. A directory that exists with the listed mode and
owner now takes the listed time. A tree with times before 1970 needs `--allow-dropped` to exit 0.
