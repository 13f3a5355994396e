# A client that did not read its result blocked large statements

- **Found by:** a tester, which is a model. The fix of [concurrent inserts](concurrent-inserts-kill-gateway.md) caused it.
- **How it showed:** While a pager held the result of a query with 50,000 literals, a second such query failed with `53200`, and an `INSERT` of 23 kB waited 2 minutes behind it.
- **Cause:** A statement kept its reservations while it was blocked in a socket write. The queue was strictly ordered, so one large waiter blocked requests that fitted.
- **Fix:** Before a socket write, a statement's reservations move to a second budget of the same size, in which they count half: parsing and execution are over.
  A request overtakes the oldest waiter within the capacity which that one does not need, so it cannot starve it.
- **Rejected:** Releasing the memory, which the result still retains; and disconnecting the reader.
- **What remains:** A result that does not fit in the second budget keeps its reservations. With `--heap 5GiB` that is the fourth of the tester's queries, by their estimates.
  A query also keeps them while it runs.
- **Cost:** Unread results may take as much heap again as running statements.
- **Test:** `LargeStatementWaitTest.unreadResultDoesNotBlockAnotherStatement`; `MemoryTreeTest`.
