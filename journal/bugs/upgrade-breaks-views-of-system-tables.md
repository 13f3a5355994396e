# An upgrade broke the views of system tables

- **Found by:** an independent tester, which is a model.
- **How it showed:** After the upgrade from 0.3.0, `SELECT *` views of `sonmar.kafka_tasks` and `sonmar.query_statistics` failed with `42703`, and a join to a table with a column `state` with `42702`.
  A table named like a catalog that 0.4.0 added, such as `pg_policies`, was hidden from its views.
- **Cause:** The sources of a view omitted system tables, so its text was bound to their current columns, and system tables were searched before the sources. A list of added columns had to be extended in each release, and was not.
- **Fix:** A view or policy records each system table with its columns among its sources, and its sources come first. A text of an earlier release has no such record, and gets the columns of 0.4.0, from a
  resource that never changes, less those that its release lacked. The views of 0.3.0 and 0.4.0 have the same format, so the binder tries the text with both and takes the one that matches more of the stored column types, or else 0.4.0.
  A dump treats an extended system table like any table with added columns. Expanding only its stars, as before, left the ambiguous name in the dumped text.
- **Cost:** The names of a system table's columns in the catalog entry of each view that reads it. Two more bindings when a plan expands an earlier view of one of three system tables.
- **Limit:** A subquery of 0.3.0 that reads one of the two tables, and names an outer column `state`, `checked` or `groups_received` without a qualifier, is valid in both releases. Unless a column's type differs, nothing that is stored tells them apart, and it keeps the meaning that it had in 0.4.0.
- **Test:** `StoredViewTest.keepsItsColumnsWhenALaterReleaseExtendsASystemTable`, `viewsWithoutSystemSourcesHaveTheColumnsOfTheirRelease`, `keepsItsTableWhenALaterReleaseAddsACatalogOfThatName` and `subqueryOfAnEarlierReleaseKeepsItsOuterColumn`.
  `subqueryOfAnEarlierReleaseKeepsAnOuterColumnOfTheSameType` shows the limit, and is expected to fail.
