# A retried reload that reads its own table left it empty

- **Found by:** a tester, which is a model. The model that fixed it found the second effect.
- **How it showed:** A pipeline had `TRUNCATE`, a load, a write that reads the table, and an `UPDATE` with a key. Every retry committed the `TRUNCATE`, and failed with `40003`.
  Without the reading write, and with new source rows, the retry succeeded but updated 6 of 20 rows.
- **Cause:** A statement that reads only its own rows was completed at a fresh cut. That was refused once any write of the group had the table as a source, and it changed only the first attempt's shards.
- **Fix:** Such an `UPDATE` or `DELETE` gets [a key for each `TRUNCATE`](retried-reload-with-keyed-delete-empties-table.md) too. A reader that runs again no longer counts as a copy.
  `ON CONFLICT` and a condition on `now()` keep the fresh cut, and fail with `40003`, which asks for new keys, if they would change another shard.
- **Rejected:** Only allowing the fresh cut. It passed the tester's script, but turned the error into the partial update.
- **Open:** That refusal leaves the table empty, as does the one after a copy that has a key or changes existing rows. The retry may skip that copy, so the change could remove rows that were never copied.
  The pipeline has committed its `TRUNCATE` before the key arrives. A statement that changed no row in its first attempt changes none in a retry.
- **Cost:** One more lookup for an `UPDATE` or `DELETE` with a key on a table that was ever truncated. Its retry has new values of `now()` and `random()`.
- **Test:** `MessageRollbackTest.retriedReloadThatReadsItsTableRepeatsItsChangeOnce`, `retriedReloadUpdatesTheNewRowsOfItsSourceOnce` and `retriedReloadIsRefusedIfItsTimeConditionMatchesRowsOfOtherShards`.
  `retriedReloadKeepsItsRowsAfterACopyWithAKey` is expected to fail.
- **Cost to an open bug:** A retry of `TRUNCATE`, a load, a copy with a key and a `DELETE` with a key, in separate messages, now deletes all reloaded rows that the first copy lacks. A tester saw 7 of 7, against 2 before.
