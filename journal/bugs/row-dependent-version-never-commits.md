# Steady writers failed an `UPDATE` whose version combined `now()` with a value of the row

- **Found by:** the author of [an earlier fix](versioned-statement-with-now-never-commits.md), which left it open.
- **How it showed:** With a version such as `now() + delay`, one overtaken row made the whole statement run again. Beside steady writers it ended with `40001`.
- **Cause:** Only a version that is equal in all rows could be computed for a later time.
- **Fix:** The replay evaluates the overtaken keys once more, at the statement's cut with a later timestamp, and takes only their versions from that. If one is still too low, the statement runs again as before.
- **Cost:** A second evaluation of those keys, which for a join or an upsert runs the source again. `REPEATABLE READ`, and a plain `INSERT` with such a version, still run again or fail.
- **Test:** `VersionColumnTest.overtakenVersionOfTheCurrentTimeAdvances`.
