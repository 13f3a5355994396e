# `DELETE` and `INSERT` with `now()` as the version committed, and left no row

- **Found by:** an independent tester, which is a model, with no fault.
- **How it showed:** `DELETE FROM prices; INSERT INTO prices SELECT id, now(), ...` beside a loop of updates left 4,996 of 5,000 rows, in 19 of 20 rounds. Without the `DELETE`, those keys kept their old values.
- **Cause:** A replay [advances a version](versioned-statement-with-now-never-commits.md) that a concurrent write has overtaken, if it is computed from the time. A plain `INSERT` compared versions itself, and so skipped that step. So did `ON CONFLICT` after a concurrent delete.
- **Fix:** Every replay on a versioned table passes `resolveStaleChanges`, and both statements trace their source's version.
- **Cost:** An `INSERT` whose version combines `now()` with a value of its rows now runs again after such a conflict, or fails with `40001`, as an `UPDATE` does.
- **Test:** `VersionColumnTest.overtakenInsertWithTheCurrentTimeAsVersionApplies`.
