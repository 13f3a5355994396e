# A batch's query read an older cut than the write before it

- **Found by:** a tester, which is a model. It needs no fault.
- **How it showed:** Inside `BEGIN`, one message copied a table and then queried it. A row that another session had deleted meanwhile was not in the copy, but the query returned it.
- **Cause, fix and cost:** Those of [a batch's second write](batch-write-reads-swapped-out-table.md).
- **Test:** `ConcurrentMessageTest.queryReadsNoOlderCutThanTheWriteBeforeIt`.
