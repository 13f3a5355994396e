# A whole row or a delete after a later partial update was skipped

- **Found by:** a review of [the fix for unordered partial updates](unordered-partial-update-is-skipped.md).
- **How it showed:** After a row of version 1 and an update of `b` with version 3, a row of version 2 with a new `a` was acknowledged, and `a` kept its old value.
  With random histories whose whole rows arrive late, 336 of 500 keys ended wrong on release 0.4.0.
- **Cause:** A row had one version for all its columns, so nothing told a partial update from a whole row.
- **Fix:** A partial update stores `ColumnVersions` in the table of deleted keys, in the same commit: the version of the key's last whole row, and that of each column that was updated since. A whole row at or above the first
  replaces the columns that are not newer. Such a delete is refused with `23000`, since a row between it and the update may still arrive. The entry has a hash of its row, so no write of a later version needs to read or clear it.
  A replay compares the entry as well as the row. The catalog adds the column to the tables of 0.4.0 when it reads them.
- **Rejected:** Refusing every late row of a key whose last change was partial. That refuses each redelivered row, and each backfill beside a stream of updates, which is what the option is for.
- **Cost:** A partial update of such a table reads and writes a second row, which stays until a `TRUNCATE`. Medians of three alternating runs, on 32 cores at a load average above 100: a request of 1,000 updates took 44 to 68 ms before and 76 to 91 ms after;
  one of a single update 12 to 15 and 13 to 17 ms; one of 1,000 whole rows 29 to 38 and 28 to 32 ms. A late row rewrites its key even if no value changes.
- **Open:** A row counts as whole at its version if release 0.4.0 wrote it, or after SQL has updated it, a column with a value was dropped, or retention has removed an earlier row of its key.
  A late row is then skipped as before. A hash for each value would survive `DROP COLUMN`, at 8 bytes a column in each entry; it was not built. `lateWholeRowIsMergedAfterDropColumn` is expected to fail.
- **Test:** `VersionColumnTest.wholeRowAfterALaterPartialUpdateReplacesTheOtherValues`, the other three `lateWholeRow` tests, `concurrentWholeRowsAndPartialUpdatesEndAsInVersionOrder` and `deleteAfterALaterPartialUpdateIsRefused`; `StoredVersionsTest`.
  The random histories had no wrong key among 9,500, through HTTP and `INSERT` at once, also in a table of 0.4.0.

## Three bugs in that fix

An independent tester, which is a model, found them before the release.

| How it showed | Cause | Fix | Test in `ColumnVersionsTest` |
|---|---|---|---|
| One request had a late row of version 2 and a late update of version 3. The update was acknowledged and lost; 0.4.0 lost both. | The check of skipped updates put them before the merged row, which then seemed to replace them. | They follow the merged rows, so the update is refused unless the row has its values. | `lateWholeRowDoesNotHideALaterUpdateOfItsRequest` |
| `UPDATE`, `ON CONFLICT` or `DELETE` with `INSERT` wrote a row equal to the result of a partial update, and an older row then overwrote it. 0.4.0 was right. | The first guess was that any other write changes the hash. Only one of a later version must. | A statement that keeps a key's version reads its entry, also in a replay, and its commit clears the column versions. | `sqlWriteOfAnEqualRowClearsTheColumnVersions`, `replayedUpdateClearsTheColumnVersionsUnlessRolledBack` |
| After a `numeric` was widened beyond 18 digits, a late row was skipped, as in 0.4.0. | The hash covered the value's representation in memory, which changes there. | It covers the unscaled integer. | `lateWholeRowIsMergedAfterADecimalIsWidened` |

- **Rejected:** Writing an entry for every row that SQL changes. It needs no read, but keeps a second row for each such key of tables that never get a partial update.
- **Cost:** One more lookup for the keys whose version an `UPDATE`, `DELETE`, `MERGE` or `ON CONFLICT` keeps. Medians of alternating `UPDATE`s that raise the version (no lookup) and keep it, on 32 cores at a load average of 180:
  7.7 and 8.8 ms for one row, 22 and 28 ms for 1,000, and 489 and 901 ms for 100,000 (five runs).
- **Rerun:** The random histories had no wrong key among 2,000, and the tester's concurrent ones none among 400. Neither has SQL updates.
- **Speed:** The tester also saw late single-row `INSERT`s of one transaction take quadratic time, since each searched the earlier writes. Only a key that the transaction has written, or a replay, now does.
  In one run of 12,000, the four quarters took 9.4, 8.7, 9.6 and 10.0 s, and 8.6, 5.6, 5.9 and 6.2 s for keys without column versions. No test times this.

## Two bugs in replays

Another tester, also a model, found no mismatch in 4,004 histories that mixed all SQL writes with partial updates and late rows. But after a conflict, an `INSERT` whose version expression read the time anywhere was folded without the stored versions,
so that the caller could advance its own. A backfill of `coalesce(updated_at, now())` then lost its late rows, and a row of `current_date` that equaled the stored one kept the column versions, which was right in 0.4.0.

- **Fix:** Only a key whose row is stale, and has a version that the time may have given, is left to the caller.
- **Two more,** from a third such tester: A version that the time does not advance, such as `current_date`, failed with `40001` behind a later one; it now counts as any other stale version.
  And a version that advanced to exactly that of a partial update kept the column versions; the commit now clears them. A version that advances and is still stale fails with `40001`.
- **Test:** `ColumnVersionsTest.replayedInsertMergesALateRowWhoseVersionIsNotTheTime`, `replayedInsertAtTheCurrentTimeClearsTheColumnVersions`,
  `replayedInsertMergesARowWhoseVersionTheTimeDoesNotAdvance` and `versionThatAdvancesToThatOfAnUpdateClearsTheColumnVersions`.
