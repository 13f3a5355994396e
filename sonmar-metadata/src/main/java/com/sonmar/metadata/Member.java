package com.sonmar.metadata;

import com.sonmar.rpc.NodeAddress;

/**
 * A registered node.
 *
 * @param name stays the same across restarts
 * @param incarnation a random, positive ID per process start
 * @param servingGroup of a worker, before it is reduced modulo the number of groups; 0 if none is configured
 */
public record Member(
        String name,
        Role role,
        long incarnation,
        String zone,
        NodeAddress rpcAddress,
        NodeAddress httpAddress,
        int servingGroup) {
    public Member(
            String name, Role role, long incarnation, String zone, NodeAddress rpcAddress, NodeAddress httpAddress) {
        this(name, role, incarnation, zone, rpcAddress, httpAddress, 0);
    }
}
