# A block that dropped a table and then read another one had no serial order with a writer of both

- **Found by:** a new test of the claim that [a write beside an uncommitted `DROP`](../write-semantics-review.md) precedes its block.
- **How it showed:** During `BEGIN; DROP TABLE target; TABLE source; COMMIT`, another session wrote a row to both tables. Both committed. The read lacked the row, so the write did not precede the block; it was acknowledged, so it did not follow the `DROP`.
- **Cause:** A read after the removal guarded a table only if its name still existed at the commit.
- **Fix:** If a read follows a `DROP`, either the dropped table or every table that the block has read is unchanged at the commit. Otherwise the block fails with `40001`.
- **Rejected:** Guarding the dropped table always. `blockThatReplacesNoRowsCommitsBesideAWrite` shows a block with a serial order that this refuses.
- **Cost:** Such a block also fails if two unrelated writers change the two tables.
- **Test:** `ConcurrentMessageTest.dropThatCannotFollowAConcurrentWriteFails`.
