package com.sonmar.rpc;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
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

    public Delivery getDelivery() {
        return delivery;
    }
}
