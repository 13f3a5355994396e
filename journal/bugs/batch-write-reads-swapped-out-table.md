# A batch's statements used the cut of its first write

- **Found by:** a tester, which is a model. cdba4a43 has the write's form too.
- **How it showed:** Another session swapped two tables, a view or two columns during a batch's first write, and then changed the former one. The second write read the former relation with its newest rows,
  and a `DELETE ... NOT IN` removed every row. Inside `BEGIN`, a query after a write read an older cut than that write, so a deleted row returned.
- **Cause:** One shared cut planned all statements up to the next socket read, and served the first query, while each write read rows at a later cut of its own.
- **Fix:** A query, `CALL` or `CREATE TABLE` after a write takes a new cut. A write is planned at a new cut if the gateway knows of later DDL. For DDL between that cut and the write's own,
  `WriteNameCheck` plans the write again if any name was reused, and fails it with `40001` if its source differs.
- **Rejected:** A new cut for planning each write: it adds a round to every statement of a batch, and leaves the window between the two cuts.
- **Cost:** One more cut round for a query that follows a write in its batch.
- **Not covered:** `CREATE TABLE AS`, and the second evaluation of a write without `BEGIN`, are not checked at their own cut. That was read from the code, and not reproduced. No test forces the window of `WriteNameCheck`.
- **Test:** `ConcurrentMessageTest.writeDoesNotReadTheLaterRowsOfASwappedOutTable` and `queryReadsNoOlderCutThanTheWriteBeforeIt`.
