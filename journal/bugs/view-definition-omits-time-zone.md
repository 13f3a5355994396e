# `pg_get_viewdef` omitted a view's time zone

- **Found by:** the tester who checked this release's change, which is a model.
- **How it showed:** A view from New York counted 19 rows, and its definition, run in UTC, 24.
- **Cause:** The definition is the view's text, in which a literal has no offset.
- **Fix:** Each literal that the binder converts in the view's zone is written with its offset.
- **Cost:** None.
- **Test:** `StoredDefinitionTest.literalKeepsTheTimeZoneOfItsDefinition`.
