package com.sonmar.metadata;

import com.sonmar.rpc.NodeAddress;

/**
 * A registered node.
 *
 * @param name stays the same across restarts
 * @param incarnation a random, positive ID per process start
 */
public record Member(
        String name, Role role, long incarnation, String zone, NodeAddress rpcAddress, NodeAddress httpAddress) {}
