# Debezium updates with a NULL array are rejected after the upgrade

- **Found by:** the tester who checked this release's change, which is a model.
- **How it showed:** A source that followed the previous manual rejected every update of a row whose `text[]` is NULL.
- **Cause:** It is the cost of [the fix for omitted values](debezium-null-replaces-value.md). The event does not tell `text[]`, which has a placeholder, from `varchar[]`, which has none.
- **State:** kept, because the alternative stores a wrong NULL silently. The changelog has the upgrade step, `REPLICA IDENTITY FULL`.
