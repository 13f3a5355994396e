# The statement log omitted commands

- **Found by:** an independent tester, which is a model.
- **How it showed:** Failed DDL and syntax errors over HTTP, and a slow `COMMIT` or `ALTER TABLE`, left no line.
- **Cause:** Only planned statements were timed, and HTTP parsed outside the block that logs.
- **Fix:** Commands and planned statements both run through `GatewaySession.executeLogged`, and HTTP starts its entry before parsing. The commit of a write group counts
  towards the group's last write. A request to the events endpoint is no statement, and is still not logged.
- **Cost:** None.
- **Test:** `AccountIsolationTest.logsFailedHttpCommands` and `logsASlowCommand`.
