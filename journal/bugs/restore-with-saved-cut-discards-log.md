# After a recent `save_cut`, a restore discarded the log

A tester, which is a model, found it. `restore` refused three intact disks, and with `--allow-data-loss` dropped the entries of all tables.

**Cause.** As in [the skipped rows](restore-reuses-snapshot-id-skips-rows.md), later idle positions replaced the backup's. They did not name the backup's snapshot, so its coverage fell behind the trimmed log.

**Fix and test.** The same as there.
