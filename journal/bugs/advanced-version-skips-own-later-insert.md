# An advanced version made its own transaction's `INSERT` stale

- **Found by:** an independent tester, which is a model, in its check of [the previous fix](versioned-statement-with-now-never-commits.md). No release has this bug.
- **How it showed:** A message updated a key with `now()` as its version, deleted it and inserted it again, beside one other update. It committed, and the key had no row.
- **Cause:** The replay gave the overtaken update the time of the commit, which was above the version of the later `INSERT`.
- **Fix:** A replay that has advanced a key's version fails with `40001` if a statement that had changed the key no longer does.
- **Rejected:** Advancing only to the concurrent version still skips an `INSERT` that preceded the concurrent write.
- **Cost:** Such a transaction needs a retry. Later statements whose versions advance too still commit.
- **Test:** `VersionColumnTest.advancedVersionSkipsNoLaterChangeOfItsTransaction`.
