# A pool could not prepare one large statement on each connection

- **Found by:** a tester, which is a model. The [budget for prepared statements](prepared-statements-kill-gateway.md) caused it.
- **How it showed:** Some of 60 asyncpg connections that prepared the same text of 900 kB got `53200`.
- **Cause:** Each connection kept its own copy, which counted as two bytes for each character.
- **Fix:** Equal texts share one instance and one reservation (`PreparedTexts`). A Latin-1 text counts as one byte for each character, as the JVM stores it.
- **Cost:** The text of a named statement, or of a simple query above 64 KiB, is hashed. Not measured.
- **Test:** `GatewayHeapTest.connectionsShareTheTextOfEqualPreparedStatements`.
