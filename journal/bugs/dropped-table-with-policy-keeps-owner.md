# The owner of a dropped table with row security kept reading it

- **Found by:** an independent tester, which is a model.
- **How it showed:** At a saved cut, the former owner read all rows, and no `REVOKE` had an effect. A column grant on a dropped table was listed nowhere.
- **Cause:** The object that keeps the policies of a dropped table also has its owner.
- **Fix:** Only a relation that exists has an owner, which also covers stored catalogs. `sonmar.grants` lists column grants on dropped tables.
  The kept policies are removed once the table has no grant, and each `GRANT` on a relation removes a surplus of grants that no cut needs, so rebuilds no longer grow the catalog.
- **Cost:** A `GRANT` to a role with over 100 grants on dropped relations reads the catalog's history.
- **Test:** `AccessControlTest.endsOwnershipWithATableThatHasRowSecurity`, `SchemaEditorTest.keepsThePoliciesOfADroppedTableOnlyWhileItHasAGrant`.
