# An import restored erased rows

- **Found by:** an independent tester, which is a model.
- **How it showed:** A `DELETE` and an `UPDATE` committed while an import reloaded the expired rows of a file. Both old rows returned. A changed file that replaced its earlier version restored them with no race.
- **Cause:** Only the plan looked at erasures, and only for unchanged files. The commit derived the replacement from the latest snapshot.
- **Fix:** One check, in the plan and on the snapshot of each commit attempt, refuses to replace a source that precedes an erasure and lacks rows. The commit also fails if an erasure passes that check. `--allow-erased-rows` waives it for changed files, never for a reload.
- **Rejected:** Applying the erasure to the new file needs its predicate, which may read other tables and would store the erased value. Row numbers mean nothing in a changed file.
- **Cost:** `--changed-files=replace` reads the row identities of the replaced files once a table has had an erasure. It cannot tell rows that retention removed from erased ones, and refuses both.
- **Test:** `ErasureTest.reloadRestoresNoRowThatIsErasedWhileItRuns` and `RepeatedImportTest.changedFileRestoresAnErasedRowOnlyOnRequest`.
