# A retried publication emptied both tables

- **Found by:** a tester, which is a model, on a running cluster.
- **How it showed:** The retry of `BEGIN; TRUNCATE report`, a copy with a key, and `TRUNCATE staging; COMMIT` gave `40003` and left no rows.
- **Cause:** Each step was checked only after the earlier ones had committed, and the `TRUNCATE` of the first attempt counted as a conflict.
- **Fix:** All tables are checked, and the emptied ones locked, before the first visible change. A retry may remove a table that has only its own rows since it was emptied.
  Otherwise it is `0A000`, not `40001`, since every retry would fail alike.
- **Cost:** One more read of the log of the source, whose writers wait for all steps up to its own.
- **Test:** `DestructiveCommitTest.retriedPublicationKeepsItsTarget` and `publicationBesideAWriteChangesNothing`.
