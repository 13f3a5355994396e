# A copy and swap of over two minutes failed without a writer

- **Found by:** a tester, which is a model. It was a regression: cdba4a43 has no such check.
- **How it showed:** A transaction copied a table and dropped it 270 s later, while only other tables got writes. The commit gave `40001` and blamed `cut.retention`, which was an hour.
- **Cause:** `CopiedTableGuard` read only the log nodes, which trim entries after one or two `tiering.offload-interval`.
- **Fix:** It also reads the offloaded log. A segment's index names every table that has entries, and a missing object is an error, so an omitted entry cannot pass for none.
- **Cost:** Such a commit needs the object store.
- **Test:** `LongCommitTest`.
