# A wrong bucket name at the first start could not be corrected

- **Found by:** an independent tester, which is a model.
- **How it showed:** With the corrected name the tiering node exited, although the cluster had no table.
- **Cause:** The check of the bucket recorded it at the first start, and nothing replaced the record.
- **Fix:** The record of an empty catalog is a proposal. Its node may replace it, and so may any node once that one is no member. A compare-and-set makes it final
  before data is stored. Recording nothing until the first table was rejected: a wrong node that was added later could then win against running ones.
- **Cost:** Two metadata reads for each verification until the record is final.
- **Test:** `TieringRecoveryTest.bucketOfAnEmptyClusterCanBeCorrected`.
