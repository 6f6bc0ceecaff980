# example-collector-stops-at-a-directory

**Found by** an independent test of the fixes to import, export and collection.

**How it showed.** A directory with a file in it lay in the example store's `.uploads`, and every collection raised `NotEmpty`.

**Cause.** The change that sent abandoned uploads to the trash dropped `recursive` together with `permanent`.

**Fix.** The delete is recursive again.

**Test.** `test_a_directory_among_the_uploads_does_not_stop_the_collector` in `clients/python/tests/test_blob_store.py`.
