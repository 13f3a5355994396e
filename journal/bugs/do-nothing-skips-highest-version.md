# `ON CONFLICT DO NOTHING` dropped a key's newest row

- **Found by:** three independent testers, which are models.
- **How it showed:** After a delete at version 5, one statement with the versions 3 and 9 inserted nothing.
- **Cause:** It proposed only a key's first row, which the comparison of versions then removed.
- **Fix:** It proposes the first row that is not below the deleted version, also in a replay.
- **Cost:** One more read of the keys that the statement repeats.
- **Test:** `VersionColumnTest.doNothingInsertsTheFirstRowThatIsNotStale`.
