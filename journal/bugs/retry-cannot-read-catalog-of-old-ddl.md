# A retry after `ALTER TABLE` got its outcome only if the DDL before that was recent

- **Found by:** a developer, which is a model, from the code.
- **How it showed:** The retry of a write that names a dropped column failed with `55000`, "was applied", instead of reporting its row count.
- **Cause:** An outcome has the content version of its commit, which is that of the last DDL. Once that is older than `cut.retention`, tiering has moved the horizon past it. The tests had only new tables.
- **Fix:** `CatalogStore.getDefinitions` takes the horizon's version instead, if no content version lies between the two.
- **Cost:** None.
- **Test:** `CatalogStoreTest.definitionsOutlastTheirVersionUntilALaterContentVersionExpires`.
