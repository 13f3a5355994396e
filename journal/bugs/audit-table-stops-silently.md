# The audit table stopped silently, and could not be in a schema

- **Found by:** an independent tester, which is a model.
- **How it showed:** After `ALTER TABLE audit_log OWNER TO auditors`, the table got no further event, and only the gateway's log said so. With `security.audit-table=audit.events`, gateways created `public."audit.events"`.
  A refused HTTP upload or Iceberg request left no `denial`.
- **Cause:** The writer refuses a table that no superuser owns, since any user with `CREATE` could take the name, and retried for good. It quoted the whole setting as one name. Only sessions reported denials.
- **Fix:** `AuditTable` has the conditions for appending. The commit of any DDL is refused if they hold before it and not after it, which also covers a demoted owner, a dropped column and a user who takes the name after a rename.
  Any other failure shows in `sonmar_audit_failing`, a full queue in `sonmar_audit_dropped_events_total`, and both in an alert. `HttpApi` reports the denials of requests without a session.
- **Rejected:** Appending to a table of any owner if gateways have created it. The catalog does not record that, and its owner could delete the events.
- **Cost:** Only a superuser can own the table.
- **Test:** `AuditAndLdapTest`.
