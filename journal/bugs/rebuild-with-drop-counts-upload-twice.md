# A rebuild that dropped the former table made an upload with a key count twice

- **Found by:** a tester, which is a model. cdba4a43 has it too.
- **How it showed:** The upload's gateway was paused for about 1 s during the rebuild. The upload got `40003`, and after its retry the table had up to 36,253 rows instead of 20,000.
- **Cause, fix and cost:** Those of [a partly stored write](started-write-escapes-name-guard.md).
- **Test:** `ReusedNameTest.failsAPartlyStoredWritePermanentlyIfItsTableIsDroppedAndReplaced`.
