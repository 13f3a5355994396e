# `sonmar.snapshots` omitted a snapshot with a missing file

- **Found by:** an independent tester, which is a model.
- **How it showed:** The query succeeded without the damaged table.
- **Cause:** Every missing metadata file was taken for a snapshot that had just expired.
- **Fix:** After a missing file, the history is read again. Expiry advances the horizon before it deletes, so a snapshot that is still retained is damaged, and the query fails with `58P01`.
- **Cost:** None.
- **Test:** `CompleteResultTest.snapshotsTableReportsAMissingMetadataFile`.
