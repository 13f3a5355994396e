# A reload of expired rows set a renamed column to NULL

- **Found by:** an independent tester, which is a model.
- **How it showed:** A column that came from `store=7/` was renamed. The reload after a longer retention replaced its values with NULL, also in the rows that had not expired.
- **Cause:** A reload replaces all rows of a file, and matches columns by their current names.
- **Fix:** It is refused unless each existing column still gets the values that the entry's digest covers. The entry also records which columns the file's own columns supplied.
- **Second fix:** An entry of an earlier release does not record its columns, and none covers a column that a reload has filled. So the reload is also refused if a remaining row has a value in a column that the file would leave NULL.
- **Cost:** The reload is also refused if a dropped directory column had a type whose text `SourceIdentity` cannot reproduce.
- **Test:** `RepeatedImportTest.reloadIsRefusedWhileARenamedColumnWouldLoseItsValues` and `reloadKeepsAColumnThatAnEarlierReloadHasFilled`.
