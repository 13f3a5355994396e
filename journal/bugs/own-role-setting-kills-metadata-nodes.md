# A user without privileges ended the metadata nodes

- **Found by:** an independent tester, which is a model.
- **How it showed:** About 250 `ALTER ROLE ann SET application_name` with one value of 480 kB exhausted the metadata nodes' heap, and they did not start again.
- **Cause:** An edit of an account that added nothing [had no limit](full-catalog-never-expires.md), although each version stores the whole account. Empty versions had none either, and
  any user could cause them: by a new table or a `TRUNCATE` in a transaction that rolls back.
- **Fix:** Withdrawals of access have the highest limit instead of none. Only a superuser gets it: for every other role, each change and each `CALL` must fit the limit of DDL, as must a reserved
  table ID and the boundary of a `TRUNCATE`. Removals stay unlimited, since each object has one, so `DROP USER` always works. So does the empty version that expiry needs.
- **Rejected:** Skipping unchanged accounts, or bounding a setting's size. Alternating passwords, or a large set of grants, get around both.
- **Cost:** Tiering has 31/32 of the capacity instead of all of it. While the catalog is full, other roles cannot `REVOKE` or change a password.
- **Tests:** `MetadataHeapTest.userCannotTakeTheRoomInWhichASuperuserRecovers` and `CatalogGrowthTest.keepsBoundedRoomForWithdrawalsAboveTheLimitOfDdl`.
