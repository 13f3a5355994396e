# A statement failed with XX000 while a worker opened tails

- **Found by:** a tester, which is a model: three of about 52,000 requests under random faults.
- **How it showed:** `ArrayIndexOutOfBoundsException` in `TailHeapBudget.sealLargestChunks`.
- **Cause:** Guava's weak set is thread-safe, but its stream reports a fixed size. Sorting allocated that size, and another thread added a tail.
- **Fix:** The set is copied first.
- **Cost:** One copy of the references each time that the budget is exceeded; not measured.
- **Test:** `TailHeapBudgetTest.enforcesTheLimitWhileTailsAreAdded`.
