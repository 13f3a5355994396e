# The gateway refused the backlog of a restart

A developer, which is a model, found it with `bench failover --faults kill:worker`.

**Symptom.** From 20 to 35 s after all workers were killed, nearly every panel failed with SQLSTATE 53000, although an outage's backlog is documented not to be refused.

**Cause and fix.** Both rules of the load shedder missed the queries that wait in the clients' pools. [The journal](../load-shedding.md#the-backlog-of-a-restart) has the two changes.

**Tests.** `LoadShedderTest.backlogOfAnOutageIsNotRefusedIfItHoldsAllConnections` and `backlogThatHasWaitedForConnectionsIsNoSurge` fail without them.
