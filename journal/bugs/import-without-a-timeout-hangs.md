# import-without-a-timeout-hangs

**Who found it.** An independent test of the clients.

**How it showed.** With `timeout=math.inf`, Python's `import_entries` never returned.

**Cause.** An import gets all the time that is left, which overflowed gRPC's deadline.

**Fix.** An attempt gets at most the time that the shared stream takes for no limit.

**Test.** `test_an_import_needs_no_timeout`.
