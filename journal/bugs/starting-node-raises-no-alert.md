# A node that waited during its start raised no alert

- **Found by:** a model that tested the operator's tools on separate processes, with a real Prometheus.
- **How it showed:** A metadata node restarted on a full disk, which resolved `SonmarDiskNearlyFull`. With no metadata quorum the whole cluster was down, and no alert was pending.
- **Cause:** `/metrics` answered from the start, but `sonmar_node_ready` and the disk metrics were registered after steps that wait without a timeout. An absent series matches no rule.
- **Fix:** They are registered as soon as the HTTP server exists, and the gauge reads the same state as `/health`.
- **Cost:** None.
- **Test:** `StartingNodeMetricsTest`.
