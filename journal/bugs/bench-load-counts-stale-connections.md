# The benchmark failed panels on its own dead connections

- **Found by:** a review by a model, and reproduced by a tester, which is a model.
- **How it showed:** 379 panels failed after a gateway with 388 connections had returned. The gateway itself answered every query.
- **Cause:** The benchmark's balancer kept the idle connections of a killed gateway, and each failed one request. [scale](../scale.md) had blamed a flood on a compiling gateway for 1,135 such failures; that was a wrong guess.
- **Fix:** A backend that fails its health check loses its idle connections.
- **Cost:** None.
- **Test:** `ClusterLoadTest.balancerUsesNoConnectionOfAGatewayThatHasRestarted`.
