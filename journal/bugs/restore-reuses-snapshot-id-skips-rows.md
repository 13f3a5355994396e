# After a restore, a table's next snapshot skipped acknowledged rows

A tester, which is a model, found it. After the last backup a table was tiered, the idle tables advanced and a cut was saved. After a restore with all disks, the table's first compaction lost 1,000 of 2,000 rows.

**Cause.** The cut's barrier carried the `IdleTables` change at the cut's version, but not the snapshot that it named. The restore made it current. A snapshot's ID follows from its
sequence number, so the next commit got the lost snapshot's ID, and with it the lost snapshot's coverage.

**Fix.** `CatalogBackup.withCommits` ignores idle positions from after the backup. Copying every table's entry with the cut was rejected: it can exceed an entry, and does not help disks that are already written.

**Test.** `BackupWithSavedCutTest`.
