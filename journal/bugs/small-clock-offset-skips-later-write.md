# A clock offset below 250 ms skipped later writes of one sequential client

- **Found by:** an independent tester, which is a model.
- **How it showed:** With one of two gateways 100 ms ahead, 48 of 100 alternating `SET total = total + 1, updated_at = now()` were skipped on a table with that version column. `t <= now()` missed rows that had just been inserted.
- **Cause:** A clock within 250 ms of the cluster's is used as it is, and a cut's timestamp had no lower bound from the commits that it includes.
- **Fix:** Commits and cut rounds carry their client's time. The commit shard's replicas keep the latest in memory, and a cut's timestamp is at least the leader's, unless that is over a second ahead of the gateway's clock.
- **Rejected:** The leader's own clock, which changes with the leader. The time at which a round is sent, which would make `now()` monotonic for queries too: `SET sonmar.cut` to a time could then show a later write.
  A time in the commit record changes the format for a case that also needs a new leader within 500 ms.
- **Cost:** 8 bytes in three messages. A follower knows only the times of cut rounds, so just after a failover the bound can lack one round trip.
- **Test:** `CutRoundScenarioTest.roundHasTheTimeOfACommitFromAClientWhoseClockIsAhead` and `newLeaderHasTheTimesOfEarlierRounds`; `LogCutResolverTest.timestampFollowsAnotherClientsClockUnlessThatIsWrong`.
