# `row_to_json` in a view kept the old columns

- **Found by:** an independent tester, which is a model.
- **How it showed:** After a rename and an added column, the key `amount` had another column's value.
- **Cause:** Inside a view a table has the names and columns of the time of its definition, and the whole row was built from them.
- **Fix:** The whole row takes the table's current names, and the added columns as hidden fields that no name reaches.
- **Cost:** None, since [a later fix](whole-row-view-after-schema-change.md); at first, dropping an added column needed `CASCADE`.
- **Test:** `StoredDefinitionTest.wholeRowInAViewFollowsAlterTable`.
