package com.sonmar.node;

import com.sonmar.rpc.RpcMethod;
import java.time.Duration;

/** The requests that take a node out of the cluster. Both return the node's state. */
final class DrainProtocol {
    static final RpcMethod<Request, State> GET_STATE = new RpcMethod<>("node.getState", Request.class, State.class);

    /** It fails with SQLSTATE 55000 if the cluster cannot do without the node, and has no effect if it is draining. */
    static final RpcMethod<Request, State> START_DRAIN = new RpcMethod<>("node.startDrain", Request.class, State.class);

    static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

    private DrainProtocol() {}

    /** Only the node named {@code nodeName} answers, so a stale address cannot drain another one. */
    record Request(String nodeName) {}

    enum State {
        NOT_READY,
        SERVING,
        DRAINING,
        DRAINED
    }
}
