package com.sonmar.logserver.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.log.protocol.Replica;
import com.sonmar.rpc.NodeAddress;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PlacementTest {
    private static final int SHARD_COUNT = 17;

    @Test
    void threeNodesOnOneHostShareALeader() {
        List<Placement.Node> nodes = createNodes("a", "a", "a").reversed();
        assertThat(listLeaderNames(nodes)).containsExactly("log-0");
        assertThat(Placement.assignShards(nodes, SHARD_COUNT))
                .hasSize(SHARD_COUNT)
                .allSatisfy(replicas -> assertThat(replicas).hasSize(3).doesNotHaveDuplicates());
    }

    @Test
    void theSharedLeaderIsWritableAndNotDraining() {
        List<Placement.Node> nodes = createNodes("a", "a", "a");
        assertThat(listLeaderNames(List.of(
                        new Placement.Node(nodes.get(0).replica(), false, false),
                        new Placement.Node(nodes.get(1).replica(), true, true),
                        nodes.get(2))))
                .containsExactly("log-2");
    }

    @Test
    void severalHostsOrFurtherNodesAllLead() {
        assertThat(listLeaderNames(createNodes("a", "b", "c"))).hasSize(3);
        assertThat(listLeaderNames(createNodes("a", "a", "a", "a"))).hasSize(4);
    }

    private static List<Placement.Node> createNodes(String... hosts) {
        return IntStream.range(0, hosts.length)
                .mapToObj(index -> new Placement.Node(
                        new Replica("log-" + index, 1, index, "", new NodeAddress(hosts[index], index + 1)),
                        true,
                        false))
                .toList();
    }

    private static List<String> listLeaderNames(List<Placement.Node> nodes) {
        return Placement.assignShards(nodes, SHARD_COUNT).stream()
                .map(replicas -> replicas.getFirst().name())
                .distinct()
                .toList();
    }
}
