package com.sonmar.node;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SqlState;
import com.sonmar.node.DrainProtocol.State;
import com.sonmar.rpc.NodeAddress;
import com.sonmar.rpc.RpcClient;
import com.sonmar.rpc.RpcMethod;
import java.time.Duration;
import java.util.function.Function;

/** Drains a running node from another process. */
public final class DrainClient {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private DrainClient() {}

    /** Returns when the node holds nothing that the cluster needs. After a timeout the node goes on draining. */
    public static void drainNode(RpcClient rpcClient, String name, NodeAddress rpcAddress, Duration timeout) {
        long startNanos = System.nanoTime();
        Function<RpcMethod<DrainProtocol.Request, State>, State> callNode = method -> Futures.getResult(rpcClient.call(
                rpcAddress, method, new DrainProtocol.Request(name), DrainProtocol.REQUEST_TIMEOUT.multipliedBy(6)));
        State state = callNode.apply(DrainProtocol.START_DRAIN);
        while (state == State.DRAINING) {
            if (System.nanoTime() - startNanos > timeout.toNanos()) {
                throw SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException(
                        "node %s is still draining after %d s; repeat the command to wait longer, or restart the node to cancel",
                        name, timeout.toSeconds());
            }
            Futures.sleep(POLL_INTERVAL);
            state = callNode.apply(DrainProtocol.GET_STATE);
        }
        if (state != State.DRAINED) {
            throw SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException(
                    "node %s was restarted, which canceled its drain", name);
        }
    }
}
