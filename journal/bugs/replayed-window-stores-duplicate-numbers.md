# A re-evaluation stored duplicate row numbers

- **Found by:** a tester, which is a model, as a regression.
- **How it showed:** An upsert or `UPDATE` that ranked its own table stored one `row_number()` twice, or two different totals, if one row changed concurrently.
- **Cause:** Heuristics chose the scans that read a changed row: all of an upsert, a `DELETE` or a single-row `UPDATE`, those that read an overwritten column, and those that mentioned the target's key.
  The changed row then got a window or an aggregate of other input than its neighbors. Each earlier fix had added a heuristic.
- **Fix:** A proof replaces them. `PlanEqualities` derives which values are equal, and `ReplayPlanner` lets a scan read the changed row only if its whole primary key equals the target's.
  An equality passes an aggregate or a window only through its grouping or partition columns, and never a limit. Everything else stays at the cut, as in PostgreSQL at `READ COMMITTED`.
  A window or limit over the row itself keeps its values and its choice of rows, while the row's own columns and conditions are evaluated again. So two workers do not claim one job through `id IN (SELECT ... LIMIT 10)`.
- **Rejected:** Keeping the exception for single-row statements. After a concurrent transfer between two rows, their `sum` saw one half of it, which neither PostgreSQL nor a serial order gives.
- **Cost:** `SET n = (SELECT max(n) FROM t) + 1` and `WHERE id = (SELECT min(id) FROM t WHERE ...)` no longer see the concurrent change, as in PostgreSQL. Five cases of `WriteReevaluationTest` now expect PostgreSQL's rows.
  Two had expected different maximums in the rows of one statement, and three the serial result of a single-row statement.
- **Test:** `ReevaluatedScanTest`, of whose 53 cases 31 failed. The expected shared results were compared with PostgreSQL 15 under the same conflict.
- **Later:** [The rule holds for all scans or none](replayed-transfer-debits-more-than-it-credits.md), and [a window no longer combines two versions](replayed-window-input-cancels-concurrent-change.md).
