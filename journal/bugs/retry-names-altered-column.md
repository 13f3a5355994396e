# A retry failed with `42703` after `RENAME COLUMN` or `DROP COLUMN`

- **Found by:** a developer, which is a model, from the code.
- **How it showed:** The retry neither reported its row count nor completed its rows. That of an `INSERT ... SELECT` gave `40003` after any change of its source's columns.
- **Cause:** A statement was planned with the current catalog before its key was looked up.
- **Fix:** The registration has the catalog version of its plan, and `RetryPlanner` uses that version in both cases. Mapping the current plan's scans to the old columns was tried,
  and rejected: `SELECT *` then fills other columns than in the first attempt. The version lasts for `cut.retention`.
- **Cost:** An `INSERT ... SELECT` with a key looks it up twice.
- **Test:** `AlteredRetryTest`.
