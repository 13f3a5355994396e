package com.sonmar.node;

/**
 * A running role. Its {@code start(NodeContext)} registers its handlers and returns without waiting for other nodes;
 * the node joins the membership after that.
 */
public interface RoleService extends AutoCloseable {
    /** Returns whether {@code GET /health} answers 200. It is called on a virtual thread. */
    boolean isReady();

    @Override
    void close();
}
