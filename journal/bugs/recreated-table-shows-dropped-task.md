# A recreated table showed the dropped table's tiering node

- **Found by:** a developer, which is a model, from an intermittent failure of `TakeoverTest`.
- **How it showed:** Just after `DROP TABLE` and `CREATE TABLE` of one name, `sonmar.tiering` gave the dropped table's `node_name` and `lag_seconds`.
- **Cause:** The gateway matched the nodes' gauges by table name, and a dropped table's task lasts until the next assignment.
- **Fix:** The gauge also has a `table_id` label, by which the gateway matches it.
- **Cost:** Prometheus starts a new series for each table's lag. During an upgrade, the two columns are NULL for the tables of an older tiering node.
- **Test:** `TakeoverTest.recreatedTableDoesNotShowTheTaskHolderOfTheDroppedOne`.
