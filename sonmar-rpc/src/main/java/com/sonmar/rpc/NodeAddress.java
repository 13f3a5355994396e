package com.sonmar.rpc;

/** The host and RPC port of a node. */
public record NodeAddress(String host, int port) {
    @Override
    public String toString() {
        return host + ":" + port;
    }
}
