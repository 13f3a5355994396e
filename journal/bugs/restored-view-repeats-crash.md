# A saved view that ended a worker was restored at each start

- **Found by:** an independent tester, which is a model, as the second effect of a view that exceeded a worker's heap.
- **How it showed:** The worker ended again after each restart, with no client, until the saved views expired.
- **Cause:** Nothing recorded that a restore had not finished.
- **Fix:** A worker writes a marker into the object store before it reads saved views, and deletes it once it has stepped or computed them. If it finds its own marker,
  it skips the objects up to that time. Later ones are restored again. The marker is not on the worker's disk, which a restart may replace.
- **Cost:** One more write before a restore. A worker that is stopped during its restore starts the next time without those views.
- **Test:** `ViewRecoveryTest.restoreThatDidNotFinishIsNotRepeated`.
