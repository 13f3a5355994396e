# A tiering node's share of a round exceeded the size of a message

- **Found by:** the run at 3M changes a second; a tester, which is a model, then reproduced it on one machine.
- **How it showed:** A reply of 88 MB was refused, and the owner of the round wrote the whole share again.
- **Cause:** The reply had each touched file's deleted rows as integers, the earlier ones too, so it grew with the table. A part that the owner had given up also kept running beside the next ones.
- **Fix:** The node writes the serialized bitmaps to an object, and replies with its location. A node interrupts a request at the timeout at which its owner gives it up.
- **Rejected:** Bitmaps in the reply are smaller, but still grow with the table.
- **Cost:** One upload, one read and one deletion for each part that deletes rows.
- **Test:** `TieringNodeTest.replyToAPartDoesNotGrowWithItsDeletes` and `TieringPeersTest`.
