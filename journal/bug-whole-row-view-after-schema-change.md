# A whole row of a view omits an added column

- **Found by:** the tester who checked this release's change, which is a model.
- **State:** open. No fix has been tried.
- **Cause:** Only a table gets hidden fields for its added columns. A whole row also counts as a use of each column, so none can be dropped.
- **Test:** `OpenSqlBugTest.wholeRowOfAViewHasItsAddedColumn`, expected to fail.
