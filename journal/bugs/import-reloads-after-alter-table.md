# An import loaded unchanged files again after `ALTER TABLE`

- **Found by:** an independent tester, which is a model.
- **How it showed:** After a partition column was added, renamed or dropped, every row was in the table twice.
- **Cause:** A file's digest covers the values of the directories that match the table's current columns.
- **Fix:** A ledger entry also records the digest of the bytes alone, the path and the directories that supplied a column. A file matches if its bytes are equal,
  and so are the directories that count now or counted then. Hashing all `name=value` directories was rejected: `run=1` and `run=2` above a dataset would load it twice.
  An older entry has only the combined digest. For one with the same file name and row count, `SourceIdentity` tries the ways in which the directories could
  have supplied the columns that the file lacks. A match is exact. The search ends after 200,000 candidates, and does not know the type of a dropped column
  beyond text, integers and dates.
- **Cost:** A ledger entry is about twice as large.
- **Test:** `ImportIntegrityTest.skipsAnUnchangedFileAfterItsPartitionColumnsChange` and `recognizesALedgerEntryWithoutAnOrigin`.
