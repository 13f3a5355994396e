# An Iceberg reader saw a `DELETE` without an earlier `INSERT`

- **Found by:** an independent tester, which is a model.
- **How it showed:** A job inserted a corrected batch and then deleted the old one. PyIceberg read an empty table, which no cut had.
- **Cause:** An erasure, an import and retention commit their snapshot at once, with the offsets of the last round. The catalog tiered first only if the erasing transaction had itself written rows.
- **Fix:** A tiering round records in `sonmar.covered-content` that its end follows the last such change. Until one has, the catalog tiers first if the log has rows of the table. If erasures overtake three rounds, the request takes their lease.
- **Rejected:** Tiering in each erasure's commit leaves a window between the round and the commit, and slows every erasure. A record in the gateway's memory is lost at a restart, after which a paused table with one old import could not be read.
- **Wrong guess:** The first version never recorded a round that a caller had requested on a quiet log. A barrier advances no position, so the cut that the tiering node found for the caller's positions preceded it. My correction covered only a quiet log, as a tester, which is a model, showed with writes to another table. A requested round on such a snapshot now ends at a fresh cut (`TieringNodeTest.requestedRoundFollowsAnImportBesideOtherWritesAndDdl`).
- **Cost:** The first load after an erasure, an import or retention waits for a round. On a paused table with untiered rows it fails with `55000`; so does a snapshot of 0.4.0 with any such change, until one round has run.
- **Test:** `IcebergReloadTest.erasureFollowsTheRowsBeforeIt`.
