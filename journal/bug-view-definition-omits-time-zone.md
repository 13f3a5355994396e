# `pg_get_viewdef` omits a view's time zone

- **Found by:** the tester who checked this release's change, which is a model.
- **State:** open. No fix has been tried.
- **Cause:** The definition is the view's text, in which a literal has no offset.
- **Test:** `OpenSqlBugTest.viewDefinitionGivesItsViewsInstant`, expected to fail.
