# A rotation of two tables made a retried transaction store rows twice

- **Found by:** a tester, which is a model. It was a regression of 4997fa84.
- **How it showed:** `COMMIT` stored the first table's rows, and failed with `40003` on the second. Its retry stored them again in the replacement: 23 duplicates in 30 rotations.
- **Cause, fix and cost:** Those of [a partly stored write](started-write-escapes-name-guard.md).
- **Test:** `ReusedNameTest.failsATransactionPermanentlyIfAnEarlierTableIsRotated`.
