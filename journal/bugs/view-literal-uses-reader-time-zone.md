# A view's `timestamptz` literal depended on the reader's zone

- **Found by:** an independent tester, which is a model.
- **How it showed:** One view gave 100 in New York, 110 in UTC and 111 in Tokyo. So did a prepared statement after `SET TimeZone`.
- **Cause:** A view stores text, and a literal was converted in the zone of each execution.
- **Fix:** A view records its session's zone, and a prepared statement remembers it. The binder converts their literals in that zone. A view of an earlier version has
  no zone, and keeps its behavior until it is replaced. `'now'` and `'today'` still follow the execution, as released views rely on.
- **Cost:** A prepared statement that runs in another zone is planned without the gateway's plan cache, once.
- **Test:** `StoredDefinitionTest.literalKeepsTheTimeZoneOfItsDefinition`.
