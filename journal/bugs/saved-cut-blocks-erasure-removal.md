# A saved cut without an erased row kept its bytes

- **Found by:** an independent tester, which is a model.
- **How it showed:** An erasure got no `removed_at`, and `saved_cuts` was empty, beside a cut that was saved after its purge or before a `TRUNCATE`.
- **Cause:** A saved cut kept each offloaded object that overlapped its range, with all neighboring entries. The purger waited for those objects.
- **Fix:** Once only saved cuts need an object, expiry rewrites it without the other entries. Blocks keep their byte ranges, so indexes and cached listings stay valid, and a read stops at a removed entry. The purger reads the objects that remain instead of trusting their names.
- **Rejected:** Naming the cut in `saved_cuts` would keep the bytes, and a cut that replaces it could do the same. A new, shorter segment needs copies for all other tables, and fails the readers that have cached the listing.
- **Cost:** Each tiering process reads the objects at the ends of a saved cut's range once, and rewrites them once.
- **Test:** `ErasureRemovalTest.savedCutsKeepOnlyTheLogEntriesThatTheyRead` and `OffloadStoreTest.keepsOnlyTheEntriesOfSavedCuts`.
