# Flaky tests

## A metadata election that never ended

`EnsembleRecoveryTest.serversAreWipedOneAfterAnotherWithoutLoss` failed once in CI: a wiped server did not serve within 60 s.

The wrong guesses were a slow disk, votes of different election rounds, a lost wake-up of a virtual thread, and an exception that
the test's starter thread swallowed. A loop of the test with ZooKeeper's log on hung in 3 of 1,612 runs, each time after the
thread `WorkerSender` had died of a `NullPointerException`. That peer never sends a vote again, so with one server down the
other two have no quorum until one is restarted. Any loss of the leader could cause this in production.

`QuorumCnxManager.connectOne` looks up a connection twice, and the connection to the stopped leader closes in between. The second
lookup belongs to the multi-address feature. ZooKeeper's configuration file turns it off by default, but the field of an embedded
`QuorumPeer` starts as true. `EmbeddedPeer` now turns it off.
