# A retried reload with a keyed DELETE left its table empty

- **Found by:** a tester, which is a model.
- **How it showed:** A pipeline had `TRUNCATE`, a load, and a `DELETE` with a key and a subquery. Each retry committed the `TRUNCATE`, and then failed with `40003`.
- **Cause:** A statement with a source table is repeated at its first cut, where the target has an earlier `truncateVersion`.
- **Fix:** The second `TRUNCATE` has removed all effects of the statement, so `ReloadKeys` gives it a key for each `TRUNCATE`, and it runs as a new write. It does so only if its sources
  have the first attempt's rows, it compares no time, and no write with a key has copied its table. Otherwise it is `0A000`, after which a load with a key that starts the group is stored.
- **Rejected:** Appending the first attempt's changes. An `UPDATE` would restore rows that the second load lacks. Running it without the comparison would delete nothing once the job has emptied its source.
- **Cost:** One more lookup for such a statement on a table that was ever truncated. Its retry scans the sources twice, and has new values of `now()` and `random()`.
- **Test:** `MessageRollbackTest.retriedPipelineRepeatsTheDeleteAfterItsReload`, `retriedReloadRepeatsAnUpdateWithASourceOnce` and `retriedPipelineKeepsItsReloadIfTheSourceOfItsDeleteHasChanged`.
