# `WITH TIES` needed memory for the whole table

- **Found by:** a tester, which is a model.
- **How it showed:** `FETCH FIRST 5 ROWS WITH TIES` on 2,000,000 rows gave `53200`. So did `DISTINCT ON` with one frequent key, and `OFFSET` without `LIMIT`.
- **Cause:** The first two become a window with a filter on the rank, and a window holds a whole partition. `OFFSET` collected its rows in one batch.
- **Fix:** `RankLimit` drops the rows beyond the rank from the sorted stream, before the window sees them. `OFFSET` alone streams into a buffer that spills.
- **Cost:** None. `WITH TIES` still sorts its whole input, on disk if need be.
- **Test:** `SpillingQueryTest.returnsAllRows`.
