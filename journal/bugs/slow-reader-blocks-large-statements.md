# A client that did not read its result blocked large statements

- **Found by:** a tester, which is a model. The fix of [concurrent inserts](concurrent-inserts-kill-gateway.md) caused it.
- **How it showed:** While a pager held the result of a query with 50,000 literals, a second such query failed with `53200`, and an `INSERT` of 23 kB waited 2 minutes behind it.
- **Cause:** A statement kept its reservations while it was blocked in a socket write. The queue was strictly ordered, so one large waiter blocked requests that fitted.
- **Fix:** Before a socket write, a statement's reservations move to a second budget of the same size, in which they count half: parsing and execution are over.
  A request overtakes the oldest waiter within the capacity which that one does not need, so it cannot starve it.
- **Rejected:** Releasing the memory, which the result still retains; and disconnecting the reader.
- **Later:** A result that did not fit in the second budget, the fourth of the tester's, still blocked others. Only such a result is now sent under the
  [watchdog of messages](stalled-message-blocks-large-statements.md), which disconnects its client while others wait (`unreadResultsBeyondTheirBudgetDoNotBlockAnotherStatement`).
- **What remains:** A query keeps its reservations while it runs.
- **Cost:** Unread results may take as much heap again as running statements.
- **Test:** `LargeStatementWaitTest.unreadResultDoesNotBlockAnotherStatement`; `MemoryTreeTest`.
