# Security

## Problem

Anyone who reached a port of a cluster on several hosts could read and change everything, yet a laptop cluster must start with
no set-up. So there are two modes: loopback without passwords, and any address with all of TLS, SCRAM and client certificates. A
partial configuration is refused.

## Decisions

| Choice | Alternative, and why not |
| --- | --- |
| Accounts are catalog objects, so a `REVOKE` ends with a barrier and reaches every fresh cut | A separate watch would apply it late; a ZooKeeper read for each statement would stop queries without a quorum. |
| Privileges come from the gateway's latest catalog, on every execution | The cut's catalog would make an old token a credential. A check at planning would be skipped by the plan cache. |
| DDL is checked by the catalog edits that it produces | A check by statement misses what `CASCADE` drops. |
| An unlisted kind of statement needs a superuser | Each new statement would start out open. |
| One `WRITE` privilege | An insert into a keyed table replaces a row, so a separate `UPDATE` privilege would protect nothing. |
| Any certificate of the cluster's authority is a node | Comparing host names adds nothing while all nodes have full access, and ZooKeeper's client compares the reverse DNS name. |

## What went wrong

- An embedded ZooKeeper peer accepted no TLS client: only its configuration file parser registers the X.509 provider.
- A test with one `CALL sonmar.tier` took 82 s, and the fault test's maintenance calls timed out. The first guess was a hung
  health check. Thread dumps showed the tiering node in TLS handshakes, and `ss` showed 19, 30, 40 and 52 connections to the
  object store after four rounds. Apache HttpClient ties a connection with a client certificate to a user token, which no later
  request had. With a constant token there were 5, 7, 7 and 7, and the test took 17 s. The load average was above 130 in all
  of these runs, and single rounds were not measurably faster (1.7–2.0 s before, 2.8–3.6 s after), so only the counts are evidence.

The throughput cost of TLS has not been measured.
