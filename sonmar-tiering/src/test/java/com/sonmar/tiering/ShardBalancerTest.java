package com.sonmar.tiering;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.metadata.Member;
import com.sonmar.metadata.Role;
import com.sonmar.rpc.NodeAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShardBalancerTest {
    private static final int SHARD_COUNT = 16;
    private static final Member FAST_NODE = createNode("fast");
    private static final Member SLOW_NODE = createNode("slow");

    /** A shard takes the fast node 100 ms. */
    @ParameterizedTest
    @CsvSource({"100, 8", "166, 6", "300, 4", "100000, 3"})
    void slowNodeGetsTheShardsThatItCanFinishInTime(long slowShardMillis, int expectedShardCount) {
        ShardBalancer balancer = new ShardBalancer();
        for (int round = 0; round < 4; round++) {
            Map<Member, List<Integer>> shardsByNode = balancer.assignShards(List.of(FAST_NODE, SLOW_NODE), SHARD_COUNT);

            assertThat(shardsByNode.values().stream().flatMap(List::stream).sorted())
                    .containsExactlyElementsOf(
                            IntStream.range(0, SHARD_COUNT).boxed().toList());
            assertThat(shardsByNode.get(SLOW_NODE)).hasSize(round == 0 ? SHARD_COUNT / 2 : expectedShardCount);
            balancer.recordRound(shardsByNode.entrySet().stream()
                    .map(part -> new ShardBalancer.PartTime(
                            part.getKey(),
                            part.getValue().size(),
                            Duration.ofMillis(part.getValue().size()
                                    * (part.getKey().equals(SLOW_NODE) ? slowShardMillis : 100))))
                    .toList());
        }
    }

    private static Member createNode(String name) {
        NodeAddress address = new NodeAddress("127.0.0.1", 1);
        return new Member(name, Role.TIERING, 1, name, address, address, 0);
    }
}
