# An import rounded and truncated values

- **Found by:** an independent tester, which is a model.
- **How it showed:** `value=1.239` in a directory name became 1.24, `'abc  '` became `'abc'`, and 123456790 became the `real` 123456792.
- **Cause:** Text went through PostgreSQL's input rules, which round and trim. A float's shortest decimal was taken for its value, which for a large float is another integer.
- **Fix:** A directory's value is compared with what was parsed from it, and a text's length with its column's. An integer must convert to and from a float exactly.
  A directory's time without a zone stays UTC, as the manual now says: Spark writes it in the zone of its session, which the file does not record.
- **Cost:** A file that an earlier version imported with a changed value is now refused, also on a rerun.
- **Test:** `ImportIntegrityTest.refusesADirectoryValueThatWouldChange`, `refusesAColumnValueThatWouldChange` and `convertsALargeDoubleToItsExactInteger`.
