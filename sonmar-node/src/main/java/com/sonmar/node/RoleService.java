package com.sonmar.node;

import com.sonmar.common.error.SonmarException;
import java.util.concurrent.CompletableFuture;

/**
 * A running role. Its {@code start(NodeContext)} registers its handlers and returns without waiting for other nodes;
 * the node joins the membership after that.
 */
public interface RoleService extends AutoCloseable {
    /** Returns whether the role serves requests, without which {@code GET /health} fails. It is called on a virtual thread. */
    boolean isReady();

    /** Returns whether the node's disk is full or failing, so that it refuses writes. {@code GET /health} then fails too. */
    default boolean isReadOnly() {
        return false;
    }

    /** Returns a future that completes if the role can never serve again. The node is then unhealthy, and its process exits. */
    default CompletableFuture<SonmarException> getFatalError() {
        return new CompletableFuture<>();
    }

    /** Throws unless the role reaches the nodes that its work needs. It may block. Only a tiering node is checked. */
    default void checkDependencies() {}

    /** Starts handing over the role's data and work, without blocking. The node has left the membership. */
    default void startDrain() {}

    /** Returns whether, after {@link #startDrain}, the node can be removed. */
    default boolean isDrained() {
        return true;
    }

    @Override
    void close();
}
