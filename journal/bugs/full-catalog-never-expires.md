# A full catalog never expired after a gateway was killed

- **Found by:** a tester of the [bound on catalog versions](catalog-versions-fill-metadata-heap.md), which is a model.
- **How it showed:** The dead gateway's pin stayed, so tiering, DDL, `REVOKE` and backups failed with `53200` for good.
- **Cause:** Ending an abandoned pin needs a barrier, whose empty version the bound refused.
- **Fix:** Barriers, removals, write locks and account changes that add no grant have no limit.
- **The same bound** stopped tiering at 6/16 of the heap, and DDL beside 5/16 of tiering's versions, where the previous release ran. Tiering now has the old
  generation less a reserve, and DDL 6/8 or 7/8 of that. The lower limits count only what readers hold decoded.
- **Tried:** Three quarters of the heap. Nodes of 384 and 512 MiB served with that, but ran out of memory when they started again. Their heap dumps were
  about as large as the old generation.
- **Cost:** The exempt changes are unbounded, at about 500 bytes for a barrier and the size of its grants for an account.
- **Tests:** `admitsBarriersDropsAndRevocationsAboveEveryLimit` and `tieringAndDdlContinueBesideManyTableVersions` of `CatalogGrowthTest`.
