# A new user controlled the sessions of a dropped namesake

- **Found by:** an independent tester, which is a model.
- **How it showed:** It read their statements and ended them. Separately, a password of only U+00AD gave `XX000`.
- **Cause:** Sessions and statistics carried only the name of their user. SASLprep removes U+00AD, and the SCRAM library throws for an empty password.
- **Fix:** Both carry the user's ID, which `Permissions.canAccessStatementsOf` compares. Such a password is refused with `22023`, and matches no account.
  The limits of `query.user-*` stay by name, because the settings name users.
- **Cost:** None.
- **Test:** `AccountIsolationTest.recreatedUserNeitherSeesNorEndsTheSessionsOfItsPredecessor` and `refusesAPasswordThatIsEmptyAfterNormalization`.
