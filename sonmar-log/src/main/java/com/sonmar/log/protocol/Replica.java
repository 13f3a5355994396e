package com.sonmar.log.protocol;

import com.sonmar.rpc.NodeAddress;

/**
 * One process start of a log node.
 *
 * @param incarnation random per process start; only the incarnation that an epoch names takes part in that epoch
 * @param diskId random per empty data directory; a change proves that the node lost its disk
 */
public record Replica(String name, long incarnation, long diskId, String zone, NodeAddress address) {}
