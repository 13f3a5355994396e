# A statement that called `now()` on a versioned table never committed beside a writer

- **Found by:** an independent tester, which is a model, in its check of [the previous fix](versioned-statement-skips-newer-change.md).
- **How it showed:** An `UPDATE` of 20,000 rows with `now()` only in its `WHERE` ran again for 60 s and failed with `40001`. So did 143 of 320 pipelines of upserts, at once.
- **Cause:** Any stale row of a replay repeated the whole statement, if any of its expressions read the time. One conflicting row in each round starves that.
- **Fix:** `VersionLineage` traces the version column alone. If it does not read the time, the row is skipped. If it is a function of the time alone, also in a branch of `CASE` or `MERGE`, the overtaken row gets that function's value at a fresh cut, and is skipped if that is still too low.
  The `UPDATE` takes 0.6 s, or 0.5 and 1.6 s in two runs with the time as its version. All 320 pipelines commit, and 1,600 of 1,600 increments apply (a shared 32-core machine).
- **Rejected:** A reservation across repetitions, which lasts at most 250 ms, less than such a statement takes. The concurrent write's version for the row, which hides the change from a client that compares versions.
- **Cost:** One statement can store several versions. A replay with such a row resolves one more cut. A version such as `now() + delay` still repeats the statement, which steady writers of its rows can fail with `40001`.
- **Tests:** `overtakenChangeIsSkippedIfItsVersionDoesNotReadTheTime` and `overtakenVersionOfTheCurrentTimeAdvances` of `VersionColumnTest`.
