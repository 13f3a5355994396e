# Concurrent updates with `now()` as their version were skipped

- **Found by:** an independent tester, which is a model.
- **How it showed:** 16 sessions ran `SET total = total + 1, updated_at = now()` 1,600 times on a table with that version column. The total was 1,588, and 12 replies were `UPDATE 0`.
- **Cause:** A replay reads the new row and keeps `now()` at the statement's cut, so its result was below the concurrent version.
- **Fix:** If a replay finds a stale change of a statement that reads the time, the statement runs again at a fresh cut. In a larger transaction the error is `40001`.
- **Rejected:** A later `now()` for the replayed rows alone, which gives one statement two times. The repetition then starved large statements, so [a later fix](versioned-statement-with-now-never-commits.md) does that for the version column.
- **Cost:** Another evaluation for each such conflict. A gateway whose clock was behind [still skipped writes](small-clock-offset-skips-later-write.md).
- **Test:** `VersionColumnTest.concurrentIncrementsWithTheCurrentTimeAsVersionAllApply`.
