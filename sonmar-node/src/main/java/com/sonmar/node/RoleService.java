package com.sonmar.node;

/**
 * A running role. Its {@code start(NodeContext)} registers its handlers and returns without waiting for other nodes;
 * the node joins the membership after that.
 */
public interface RoleService extends AutoCloseable {
    /** Returns whether {@code GET /health} answers 200. It is called on a virtual thread. */
    boolean isReady();

    /** Starts handing over the role's data and work, without blocking. The node has left the membership. */
    default void startDrain() {}

    /** Returns whether, after {@link #startDrain}, the node can be removed. */
    default boolean isDrained() {
        return true;
    }

    @Override
    void close();
}
