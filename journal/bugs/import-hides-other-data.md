# import-hides-other-data

**Who found it.** An independent test of suspected wrong answers.

**How it showed.** A tree was exported, its entries gained a group, data or an extended attribute, and the export was imported over them. It named nothing and succeeded. A JSON link with `data`, or a file with `target`, lost that field silently.

**Cause.** The comparison took group 0, no data and no attributes for "not given".

**Fix.** Each record says whether it is complete. One in JSON or with `OWNER:GROUP` is, so exports that were already written count too. A record with a field that its kind cannot have is dropped and named.

**Options.** A mark at the head of an export would not cover old exports, and release 0.2.0 could not import new ones.

**Test.** `an_entry_that_has_gained_a_group_data_or_an_attribute_since_its_export_is_named`.

**Cost.** Repeating the import of a `find` listing now also names the entries that have gained data since. It leaves them as they are.
