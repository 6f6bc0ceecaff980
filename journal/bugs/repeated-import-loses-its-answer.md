# A repeat of an import got an error in place of the first answer

This fix serves every import that a transaction can hold. The others [are now refused](widest-import-goes-in-steps.md).

**How it showed.** A numbered import of four files into a split volume succeeded, and its answer was lost. The repeat got `session_expired`, though the session lived. Promises D9 and D45 say that a repeat
gets the first answer. The tests allowed the error, so none failed.

**Cause.** The import took several steps, and the home partition stored only the reply to the first. [That kept a repeat from running them again](import-runs-twice.md), but left the total with the first caller alone.

**Fix.** An import is now [one transaction](split-import-is-seen-half-done.md). A numbered one is anchored as every other numbered write is. Each attempt goes to the home partition first, under the caller's number, and the home stores only the true result.
It does so at the commit point, so the import has either run whole and has its answer stored, or has not run and is carried out by the repeat. The code that stores results has not changed.

**Tests.** `a_repeat_of_a_numbered_import_gets_the_first_answer_wherever_its_entries_have_gone` with real processes, and the tests of a lost answer in `clients/go/import_test.go` and `clients/python/tests/test_imports.py`.
The simulator and the model test of split trees now demand the first answer.

**Cost.** As for other numbered writes, giving an import up after a redirect is `unknown`, since a late copy of that attempt may still run.
