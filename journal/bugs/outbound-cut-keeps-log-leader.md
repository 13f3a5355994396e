# A log node without outbound connections kept its shards

A tester, which is a model, found it. Behind a firewall that dropped only the connections that it opened, a leader could not replicate. Writes to its shards failed on every gateway for as long as that lasted, and its `/health` was 200.

**Cause.** A node counted as live if it answered heartbeats. That tests only the connections that others open. The simulation's cuts dropped the replies too, which hid it.

**Fix.** A heartbeat's reply lists the nodes that the sender cannot reach, and a peer that lists this node is not live. A cut of one direction is then the same as a cut of both, for seals and for placement.
A node without a live peer for five failure timeouts fails `/health`.

The test of all 15 combinations of one node's links found a second fault. With one broken link between two nodes, the third kept returning a shard to one of them, which removed the other as a follower: a seal every 3 s.
A node that does not reach all live nodes now counts as unsteady, and gets no leadership.

| Rejected option | Reason |
| --- | --- |
| A claim reason for a leader that lists no follower | Placement would return the shards to it. |
| A peer is live only if it lists this node as reachable | Nobody sends heartbeats to a drained node, so it would never learn that it is drained. |

**Cost.** Such a cut takes two failure timeouts to detect, where a silent node takes one.

**Test.** `PartialFaultTest`, on a simulated network that can block connections.
