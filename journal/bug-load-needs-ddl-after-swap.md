# A load that needs DDL commits the swap before it

- **Found by:** a reader of the [fix for swaps](bug-swap-precedes-its-load.md). A reviewer reproduced it in one process, and not on separate ones. Both are models.
- **How it showed:** `COMMIT` failed between two inserts of the load, because another session had dropped a third table.

  | Transaction | Afterwards |
  | --- | --- |
  | `ALTER TABLE t RENAME TO old; CREATE TABLE t ...; ALTER TABLE t ADD ...; INSERT INTO t ...` | `t` has a part of the load, and the former rows are in `old`. |
  | `DROP TABLE live; TRUNCATE new; INSERT INTO new ...; ALTER TABLE new RENAME TO live` | `live` is gone, and `new` is not renamed. |

- **Cause:** A write follows the step that gave its table its layout. `CommitOrder` commits only prefixes of the steps, so the earlier `RENAME` or `DROP` is committed with that step.
- **Fix:** None; it is open, and no code was tried. The `ALTER TABLE` or `TRUNCATE` must be committed before earlier steps. Steps are replayed by name, so it must then name the staging table.
  It may also depend on an earlier step, such as `DROP VIEW`, and an early `TRUNCATE` would empty a table that a view or name still shows.
- **Workaround:** Truncate or alter, and load, under another name. Then drop and rename. `keepsTheLiveTableDuringALoadThatNeedsEarlierDdl` checks both orders.
- **Test:** `publishesAnAlteredNewTableOnlyAfterItsLoad` and `dropsTheLiveTableOnlyAfterATruncatedOneIsLoaded` of `RenameCommitTest` are expected to fail.
