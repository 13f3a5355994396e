package com.sonmar.tiering;

import com.sonmar.metadata.Member;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Divides one table's shards in proportion to the nodes' speeds in its earlier rounds, since a round waits for its slowest part. Not thread-safe. */
final class ShardBalancer {
    /** The fastest node gets at most the square of this factor times the shards of the slowest. */
    private static final double MAX_SPEED_RATIO = 2;

    /** The weight of the last round in a node's speed. */
    private static final double SMOOTHING_FACTOR = 0.6;

    /** By node name, relative to the mean. A node that had no part in the last round counts as 1. */
    private Map<String, Double> speeds = Map.of();

    record PartTime(Member node, int shardCount, Duration duration) {
        private double getShardsPerNano() {
            return (double) shardCount / Math.max(1, duration.toNanos());
        }
    }

    /** Returns the shards of each of {@code nodes} that gets any. */
    Map<Member, List<Integer>> assignShards(List<Member> nodes, int shardCount) {
        Map<Member, List<Integer>> shardsByNode = new HashMap<>();
        for (int shard = 0; shard < shardCount; shard++) {
            Member earliestNode = Collections.min(
                    nodes,
                    Comparator.comparingDouble(
                            node -> (shardsByNode.getOrDefault(node, List.of()).size() + 1) / getSpeed(node)));
            shardsByNode.computeIfAbsent(earliestNode, _ -> new ArrayList<>()).add(shard);
        }
        return shardsByNode;
    }

    void recordRound(List<PartTime> parts) {
        double meanSpeed =
                parts.stream().mapToDouble(PartTime::getShardsPerNano).average().orElseThrow();
        Map<String, Double> newSpeeds = new HashMap<>();
        for (PartTime part : parts) {
            double speed = Math.clamp(part.getShardsPerNano() / meanSpeed, 1 / MAX_SPEED_RATIO, MAX_SPEED_RATIO);
            double previousSpeed = speeds.getOrDefault(part.node.name(), speed);
            newSpeeds.put(part.node.name(), previousSpeed + SMOOTHING_FACTOR * (speed - previousSpeed));
        }
        speeds = newSpeeds;
    }

    private double getSpeed(Member node) {
        return speeds.getOrDefault(node.name(), 1.0);
    }
}
