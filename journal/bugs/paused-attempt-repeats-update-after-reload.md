# Two overlapping attempts both applied the `UPDATE` after a reload

- **Found by:** a tester, which is a model.
- **How it showed:** A gateway paused in the load of `DELETE`, a load with a key and `SET price = price * 2`. The retry committed elsewhere, the gateway resumed, and the price was four times the loaded one.
- **Cause:** An attempt that found the load incomplete took the earlier one for dead. The `UPDATE` has no identity in the log.
- **Fix:** After its load, such an attempt claims the following statements with a record of which the log keeps the first (`FollowingWriteGuard`). The other one fails with `40003`.
  Its retry finds the load complete, so it skips them or is refused. Looking for the commit's record after a conflict would not do: that record follows the `UPDATE`.
- **Cost:** One more log append in a reload with later statements.
- **Test:** `TransactionRetryTest.overtakenAttemptDoesNotRepeatTheUpdateAfterItsReload`.
