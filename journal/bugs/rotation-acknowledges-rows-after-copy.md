# The rest of an upload arrived in a rotated table after its copy

- **Found by:** a tester, which is a model. cdba4a43 has it too.
- **How it showed:** A session rotated a table, and then copied and dropped the former one. 11 of 5,430 uploads were acknowledged with rows that were in no table.
- **Cause, fix and cost:** Those of [a partly stored write](started-write-escapes-name-guard.md).
- **Test:** `ReusedNameTest.storesNoFurtherPartInTheRenamedTable`.
