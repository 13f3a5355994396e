# Concurrent Iceberg readers saw the deletes of an `UPDATE` without its new rows

- **Found by:** an independent tester, which is a model.
- **How it showed:** 2 or 3 of about 150 overlapping loads returned 90 of 100 rows.
- **Cause:** A request marked the `UPDATE` as archived in a map of the gateway, before the gateway had adopted the round's snapshot. Another request applied that mark to the older snapshot.
- **Fix:** The map is gone. The mark is [in the snapshot that it describes](iceberg-delete-precedes-earlier-insert.md).
- **Cost:** None.
- **Test:** `IcebergReloadTest.erasureFollowsTheRowsBeforeIt` loads from eight threads. It meets the former race only by chance.
