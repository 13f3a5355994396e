package com.sonmar.rpc;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;

/** A request got no reply from its handler. */
public final class RpcException extends SonmarException {
    private static final long serialVersionUID = 1L;

    /** Whether the handler may have seen the request. */
    public enum Delivery {
        NOT_DELIVERED,
        UNKNOWN
    }

    private final Delivery delivery;

    public RpcException(Delivery delivery, String message, @Nullable Throwable cause) {
        super(SqlState.SYSTEM_ERROR, message, cause);
        this.delivery = delivery;
    }

    /** Returns the failure of a request that its sender did not queue, because of the other requests to that node. */
    public static RpcException createSendQueueFull(String message) {
        return new RpcException(
                Delivery.NOT_DELIVERED, message, new RejectedExecutionException("the send queue is full"));
    }

    /** Returns whether the node may only be busy: the reply is missing, or the sender's queue was full. */
    public boolean mayBeDelay() {
        return delivery == Delivery.UNKNOWN || getCause() instanceof RejectedExecutionException;
    }

    public Delivery getDelivery() {
        return delivery;
    }
}
