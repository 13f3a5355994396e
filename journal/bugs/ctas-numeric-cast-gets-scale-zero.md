# `CREATE TABLE AS SELECT NULL::numeric` refused every fraction

- **Found by:** the tester who checked [derived types](iceberg-numeric-is-string.md), which is a model.
- **How it showed:** The column was a `numeric(38,0)`. A column of `max(amount)` still rounded if another column had a cast to its type. `CREATE OR REPLACE VIEW` failed with `42P16`
  between a query and its stored result.
- **Cause:** Only a cast with a precision counted, and it counted for the whole statement. A view's columns were compared with their derived precision.
- **Fix:** The binder marks the result of each cast in the plan, and each column is traced to such a mark. In a view, a derived type matches any `numeric`.
- **Cost:** Iceberg readers get a column that is cast to `numeric` without a precision as a string, as in the last release.
- **Test:** `DerivedNumericTest.aCastDeclaresTheTypeOfItsColumn`, `aCastDeclaresNoOtherColumn` and `aViewSwitchesBetweenAQueryAndItsStoredResult`.
