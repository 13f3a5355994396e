# A load that needs DDL commits the swap before it

- **Found by:** a reader of the [fix for swaps](swap-precedes-its-load.md). A reviewer reproduced it in one process, and not on separate ones. Both are models.
- **How it showed:** `COMMIT` failed between two inserts of the load, because another session had dropped a third table.

  | Transaction | Afterwards |
  | --- | --- |
  | `ALTER TABLE t RENAME TO old; CREATE TABLE t ...; ALTER TABLE t ADD ...; INSERT INTO t ...` | `t` has a part of the load, and the former rows are in `old`. |
  | `DROP TABLE live; TRUNCATE new; INSERT INTO new ...; ALTER TABLE new RENAME TO live` | `live` is gone, and `new` is not renamed. |

- **Cause:** A write follows the step that gave its table its layout. `CommitOrder` committed only prefixes of the steps, so the earlier `RENAME` or `DROP` was committed with that step.
- **Fix:** Where the DDL must be split anyway, `LoadPreparation` selects the steps that truncate, alter or comment on the loaded tables, and gives them the tables' committed or staging names.
  They are committed first, and the `DROP` or `RENAME` follows the load. An existing table that takes another's name is loaded before that swap, like a new one, whatever the order of the statements.
- **Rejected:** Replaying both orders and comparing the catalogs: view IDs and `truncateVersion` depend on the order, and equal results do not show what readers see in between.
- **Cost:** One more read of the catalog in such a commit. A lock on the dropped table now lasts for the load of an existing table, so after 10 s a waiting writer fails the commit with `40003`, and the live table stays.
- **Still open:** The order is kept if the steps before the load drop or replace a view of the replacement, or create one before they alter it, or if its former name goes to another table.
  An early `TRUNCATE` would then empty a table that the view or name still shows: a swap that retires the live table and truncates it looks the same. Load under another name first.
- **Test:** `publishesAnAlteredNewTableOnlyAfterItsLoad`, `dropsTheLiveTableOnlyAfterATruncatedOneIsLoaded` and `dropOrRenameFollowsALoadThatNeedsLaterDdl` of `RenameCommitTest`.
  `truncateFollowsTheSwapThatRetiresItsTable` checks the kept order, and `dropFollowsTheLoadOfATableWhoseFormerNameIsReused` is expected to fail.
