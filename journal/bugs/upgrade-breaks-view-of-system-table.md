# A view of `sonmar.grants` failed after the upgrade

- **Found by:** a tester, which is a model.
- **How it showed:** A view of `SELECT * FROM sonmar.grants` that cdba4a43 had stored gave `42703`, and every listing of views gave `XX000`.
- **Cause:** A view records no columns of a system table, and this one gained `table_dropped`. The listing did not compare the number of columns.
- **Fix:** A view of an earlier release, which has no time zone, does not see that column, and its definition lists the others. A listing keeps the text of a view whose columns do not match.
  No other system table has gained a column. One that does needs the same care.
- **Cost:** None.
- **Test:** `StoredViewTest`.
