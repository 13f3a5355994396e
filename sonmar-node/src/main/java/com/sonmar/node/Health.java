package com.sonmar.node;

/** A node's answer to {@code GET /health}. Only {@link #READY} has status 200. */
public enum Health {
    READY("ready\n"),
    /** The node is ready in every other respect. */
    READ_ONLY("read-only: the disk is full or failing\n"),
    NOT_READY("not ready\n");

    private final String body;

    Health(String body) {
        this.body = body;
    }

    public String getBody() {
        return body;
    }
}
