# import-shifts-times

## How it showed

`gridlog import` stored `1087000000.001` as 1087000000000 ms. It was a millisecond early for 240 of the 1,000
milliseconds of that second.

## The cause

The time was parsed as an `f64`, multiplied by 1,000 and truncated. The nearest `f64` may lie in the
millisecond before, or for a time such as `.9999999` in the one after.

## The fix

The milliseconds are taken from the digits. The same forms are accepted as before, and negative and huge times
are clamped as before.

## The test

`a_time_keeps_its_millisecond` in `crates/cli/src/commands/import/listing.rs`.

## The cost

None. A second run over a file that was imported a millisecond off reports it as taken by a file with other
attributes.
