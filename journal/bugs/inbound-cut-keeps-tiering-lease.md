# A tiering node that accepted no connections kept its tables

- **Found by:** an independent tester, which is a model.
- **How it showed:** `CALL sonmar.tier` had no reply for 130 s, and `/health` was 200.
- **Cause:** Membership and leases depended only on the ZooKeeper session. The failover timeout of a procedure counted its sleeps, but not its failed attempts.
- **Fix:** Every 3 s a tiering node checks the store and the log, and asks gateways to call it. If it fails for 15 s while another tiering node passes, it leaves
  the membership and is unhealthy until it passes. The timeout counts the attempts. Periodic jobs also continue after an `Error`.
- **Cost:** With two or more tiering nodes, each reads its markers and runs a cut round every 3 s.
- **Test:** `TieringRecoveryTest.nodesThatAcceptNoConnectionOrMissTheLogGiveUpTheirTables`, `periodicJobContinuesAfterAnError`.
