# Iceberg readers get a `numeric` of `CREATE TABLE AS` as a string

- **Found by:** an independent tester, which is a model.
- **State:** open. No fix has been tried.
- **Cause:** The column has no precision, and keeps each value's scale, which an Iceberg decimal cannot.
- **Test:** `iceberg-numeric-is-string.sh` in `OpenBugTest`, expected to fail.
