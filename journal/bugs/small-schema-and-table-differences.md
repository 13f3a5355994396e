# Small differences of schemas and temporary tables

- **Found by:** independent testers, which are models.
- **How it showed, cause and fix:**

| How it showed | Cause | Fix |
| --- | --- | --- |
| With `search_path = east, pg_catalog`, `pg_tables` was the catalog and not `east.pg_tables`. A temporary table did not hide it either. | System tables were searched first. | `SearchPath.hidesCatalogTable` decides for statements, cached plans and `regclass`. |
| A read-only transaction could not write to its temporary table. | The check preceded planning. | It follows planning, and skips temporary tables. |
| `CREATE INDEX` failed on a materialized view, and with `NULLS LAST`. | Missing cases | Both are checked and ignored. |
| `avg`, `sum` and `percentile_cont` of a `time`, and its comparison with an `interval`, were `42883`. | Only scalar functions used the implicit cast. | Aggregates and comparisons use it. |
| `DISCARD TEMP` in a transaction was `25001`, and `CREATE TABLE AS EXECUTE` a syntax error. | Neither is implemented. | Both are `0A000`. |
| `CREATE TABLE AS ... WITH NO DATA` had the tag `SELECT 0`. | It was a load of no rows. | Its tag is `CREATE TABLE AS`. |
| A view or default whose `regclass` literal named no relation was accepted, and its dump did not restore. | The literal could have been an index, which the binder did not know. | It resolves the index of a primary key through its table, which becomes a source. Any other name is `42P01`. |
| `DECLARE` without `WITH HOLD` was `25P01` in a message without `BEGIN`. | It required an explicit block. | It is accepted in a message or pipeline of several statements. |

- **Cost:** A cached plan that names a catalog without its schema checks the search path at each use.
- **Test:** `AccessControlTest.keepsTemporaryTablesForTheirSession` compares them with PostgreSQL. Also `MaterializedViewTest.statementsAndCatalogsTellItFromAView`, `SchemaEditorTest.refusesToStoreARegclassLiteralThatNamesNoRelation`
  and `storedRegclassLiteralOfAnIndexDependsOnItsTable`, `SessionControlTest.keepsACursorUntilTheEndOfItsImplicitTransaction` and `refusesTwoUsesOfTemporaryTablesAsUnsupported`,
  and `WriteGroupTest.createTableAsWithNoDataReportsNoRowCount`.
