# DDL on another table failed a large `UPDATE`

- **Found by:** an independent tester, which is a model, at 8af69c95.
- **How it showed:** Beside inserts of other keys and a temporary table every 5 s, the commit of an `UPDATE` of 1M rows failed with `40001` after 143 s.
- **Cause:** `ReadVersion` took any barrier together with any new snapshot for an import or retention. The commit then read all its keys again, which outlasted the next round and the next DDL.
- **Fix:** It compares the table's own `ContentVersion`, which only an import, an erasure and retention change. The commit took 0.4 s. A transaction's own erasures use the same test.
- **Cost:** After a barrier, a commit whose table has a new snapshot loads the metadata of both snapshots, which the gateway usually has cached.
- **Test:** `commitReadsNoRowAfterARoundAndUnrelatedDdl` and `roundAndUnrelatedDdlNeedNoReplay` of `SchemaCommitTest`.
