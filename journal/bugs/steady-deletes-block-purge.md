# No erasure was purged while further ones arrived

- **Found by:** an independent tester, which is a model, at 8af69c95.
- **How it showed:** With `tiering.purge-delay=5s`, none of 141 erasures was purged in 90 s, and the table's objects grew from 34 to 788 MiB. `CALL sonmar.compact` did not return either.
- **Cause:** An erasure gave a file a new deletion vector during its rewrite. The commit refused the whole pass, which then started over. Retention and a summary's backfill did the same.
- **Fix:** [Archive conflicts](../archive-conflicts.md): `FileRewrite` deletes the same rows from the copies, and a summary loses only the erased days. The purge also waited for an index without changed days, which later erasures
  prevent; it has removed its own cells before. The first erasure was purged after 16 s on an overloaded host.
- **Cost:** A rebase reads the identities and times of the row groups with newly erased rows, in the input and in its copy.
- **Tests:** `ErasureRebaseTest.purgeCarriesLaterErasuresOverToItsFiles` and `SummaryMaintainerTest.backfillLosesOnlyTheDayOfAConcurrentErasure`.
