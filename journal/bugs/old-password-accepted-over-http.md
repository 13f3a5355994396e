# HTTPS accepted a replaced password

- **Found by:** an independent tester, which is a model.
- **How it showed:** After `ALTER USER` had returned on one gateway, another one answered a request with the old password, in 10 of 10 rounds if it was paused for 0.2 s.
- **Cause:** `Authenticator` compared the password with the cached catalog, and synchronized that only after a mismatch.
- **Fix:** Every lookup of an account runs a cut round first, and the verifier and the user's ID come from the same account.
  An SQL login had the same gap in another place: the client sets the pace of the SCRAM exchange, and the user was looked up by name after it. A client that
  stalled there became the next user of that name, even a superuser. The verifier is now compared again once the session is open.
- **Cost:** One more cut round for each HTTP request, and two for each SQL login, of a user other than `sonmar`. Concurrent requests share rounds. Not measured.
- **Test:** `SecurityTest.httpRefusesAReplacedPasswordOnAGatewayThatWasPaused` and `sqlLoginFailsIfItsUserIsReplacedDuringTheExchange`.
