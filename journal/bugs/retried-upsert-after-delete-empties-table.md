# A retried DELETE and upsert left their table empty

- **Found by:** a tester, which is a model.
- **How it showed:** A session repeated `DELETE FROM t` and an `INSERT ... ON CONFLICT` with a key. The retry reported its rows, and the table was empty. A plain `INSERT` did the same after an `UPDATE` or `DELETE` with a key.
- **Cause:** The check for deleted rows skipped each statement that reads its target, not only `UPDATE` and `DELETE`. Any write with a key made the session forget its `DELETE`.
- **Fix:** Every load is checked, and only a load ends the record of the `DELETE`. The retry fails with `0A000`, as documented.
- **Cost:** Such a retry evaluates its statement again, so it can fail with `40003` once its first cut has expired.
- **Test:** `MessageRollbackTest.retriedUpsertIsRefusedIfARepeatedDeleteHasRemovedItsRows` and `retriedLoadIsRefusedIfAChangeWithAKeyFollowsTheRepeatedDelete`.
