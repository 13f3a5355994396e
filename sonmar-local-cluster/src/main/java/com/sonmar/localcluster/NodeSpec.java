package com.sonmar.localcluster;

import com.sonmar.metadata.Role;
import com.sonmar.metadata.zookeeper.Ensemble;

/**
 * One node of a local cluster.
 *
 * @param portOffset the distance of its first port from the base port; a gateway's SQL port comes first, then the HTTP
 *     port, the RPC port, and a metadata node's ZooKeeper ports
 */
record NodeSpec(String name, Role role, String zone, int portOffset) {
    static int countPorts(Role role) {
        return switch (role) {
            case GATEWAY -> 3;
            case METADATA -> 1 + Ensemble.PORTS_PER_SERVER;
            default -> 2;
        };
    }

    int getEndPortOffset() {
        return portOffset + countPorts(role);
    }
}
