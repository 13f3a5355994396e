# The gateway's queue starved its oldest queries

- **Found by:** the developers, which are models, in a [run with 400 analysts](../backlog.md), of whose 1,309 queries 145 timed out after 90 s.
- **How it showed:** On separate processes with `gateway.min-concurrent-queries=1`, 24 clients repeated a query of 6 s with a timeout of 50 s. The median was 12 s, and 7 of 68 queries timed out.
- **Cause:** Once a query had waited 10 s, the newest started first. In a closed loop each answer brings a newer query, so the oldest waited for a minute, and then all started together beyond the limit.
- **Fix:** Both rules are deleted. Queries start in the order of their arrival, and one that has waited a minute is refused with `53000`. The same run had no timeout, a median of 18 s and a maximum of 36 s. Of 120 clients at once, 99 were served and 21 refused after 60.0 s.
- **Cost:** Under overload the median wait is longer, and a backlog of over a minute now gets refusals. A query may start just before its client's timeout; `LoadShedder` already refuses the shapes whose clients time out in the queue.
- **Not changed:** Nothing slows producers while tiering lags. The log is trimmed to the object store regardless of tiering, and writes must go on through a long tail. When no space is left, `53100` is immediate and explicit.
- **Test:** `QueryAdmissionTest.onlyFixedCutsOvertakeAnOldBacklog` and `canceledQueryLeavesTheQueueAndNoneWaitsBeyondAMinute`.
