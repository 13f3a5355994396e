# Retention forgot a key's version

- **Found by:** an independent tester, which is a model.
- **How it showed:** Retention removed version 10 of a key, and a late version 5 became its row.
- **Cause:** Retention removes files, and wrote nothing to the table of deleted keys.
- **Fix:** `ExpiredVersionWriter` first commits the expired rows' versions to that table, through the log. A key's row hides such an entry, so the two commits need not be atomic. The entry must not
  replace that of a later delete: it omits the keys that the log has deleted since the snapshot, and its commit has a condition on the others.
- **Rejected:** One highest expired version for the table, which would refuse version 1 of a new key. And a `DELETE` on a gateway, which needs a lease and a pause of its own.
- **Cost:** Retention of a versioned table reads the keys of the files that it removes, and needs room in the log. Each expired key stays in the hidden table until a `TRUNCATE`. Neither was measured.
  Keys that an earlier release has expired have no version.
- **Test:** `VersionColumnTest.retentionKeepsTheVersionsOfExpiredKeys`.
