# After `DROP COLUMN`, every retry of a committed `COPY` into a versioned table failed with `40001`

- **Found by:** an independent tester, which is a model.
- **How it showed:** A client that repeats on `40001` looped for as long as the first attempt's catalog was retained.
- **Cause:** The retry is planned with that catalog. A load of a versioned table reads stored versions, and the current cut refused the former layout. So did an `UPDATE` that reused the key.
- **Fix:** `BufferedTransaction.recoverRowCount`: if the key has committed, a failed evaluation gives way to the recorded row count. The commit then compares the digests, and refuses another write with `22023`.
- **Cost:** None.
- **Test:** `IdempotencyKeyTest.retriedVersionedLoadAfterDropColumnReportsItsRowCount`.
