package com.sonmar.incremental.segment;

import static com.sonmar.incremental.TableFixture.NOW;
import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.codec.WireCodec;
import com.sonmar.incremental.request.Positions;
import com.sonmar.incremental.time.TimeRanges;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class PartitionCopierTest extends StoreFixture {
    private static final String BY_CHANNEL =
            "SELECT channel, count(*), sum(amount) FROM orders WHERE t > now() - interval '2 hours' AND store = %d GROUP BY 1";

    private final List<SegmentStore> peers = new ArrayList<>();
    private final List<PartitionCopy> copies = new CopyOnWriteArrayList<>();

    @AfterEach
    void closePeers() {
        peers.forEach(SegmentStore::close);
    }

    @Test
    void copiesTakeInTheChangesSinceThePeersPositions() {
        upsertRecentRows(0, 30_000);
        checkStores();
        upsertRecentRows(20_000, 2_000);
        foldAllChanges();
        Positions peerPositions = tables.getPositions();
        upsertRecentRows(29_000, 3_000);

        replaceStoreWithRecipient(UnaryOperator.identity());
        checkStores();

        assertThat(listSegments()).anyMatch(Segment::isRemoval);
        assertThat(listPartitions())
                .hasSameSizeAs(copies)
                .allMatch(copy -> copy.positions().equals(peerPositions));
        foldAllChanges();
        checkStores();
    }

    @Test
    void partitionsBeyondTheTimesOrWithoutAColumnAreReadFromTheTable() {
        upsertRecentRows(0, 5_000);
        checkAllCuts(TOTALS);
        PartitionLoader peer = store.getLoader();
        List<Integer> columns = listPartitions().getLast().columns();
        assertThat(peer.answerPeer(createRequest(TimeRanges.ALL, columns)).partitions())
                .hasSameSizeAs(listPartitions());
        assertThat(peer.answerPeer(createRequest(TimeRanges.of(NOW - HOUR / 2, NOW), columns))
                        .partitions())
                .isEmpty();

        replaceStoreWithRecipient(UnaryOperator.identity());
        checkStores();

        assertThat(copies).isEmpty();
    }

    @Test
    void aLoadWaitsForThePeersReadOfItsTimes() {
        upsertRecentRows(0, 5_000);
        checkStores();
        AtomicInteger callCount = new AtomicInteger();

        replaceStoreWithRecipient(reply -> callCount.incrementAndGet() <= 4 ? PartitionPeers.Reply.READING : reply);
        checkStores();

        assertThat(listPartitions()).hasSameSizeAs(copies);
    }

    @Test
    void theTimesAfterAFailedCallAreReadFromTheTable() {
        upsertRecentRows(0, 5_000);
        checkAllCuts(BY_CHANNEL.formatted(1).replace("WHERE", "WHERE t < now() - interval '30 minutes' AND"));
        checkStores();

        replaceStoreWithRecipient(reply -> reply.partitions().size() < 2
                ? PartitionPeers.Reply.NONE
                : new PartitionPeers.Reply(reply.partitions().subList(0, 1), false));
        checkStores();

        assertThat(copies).isNotEmpty().hasSizeLessThan(listPartitions().size());
    }

    private void checkStores() {
        List.of(1, 2, 3).forEach(storeId -> checkAllCuts(BY_CHANNEL.formatted(storeId)));
    }

    private PartitionPeers.Request createRequest(TimeRanges times, List<Integer> columns) {
        return new PartitionPeers.Request(
                store.getSource().getCut(), store.getSource().getShards(), times, columns);
    }

    /** The current store becomes the peer of a new one, which receives its replies through {@code network}. */
    private void replaceStoreWithRecipient(UnaryOperator<PartitionPeers.Reply> network) {
        SegmentStore peer = store;
        peers.add(peer);
        tables.setPeer(request -> {
            PartitionPeers.Reply reply = network.apply(WireCodec.decode(
                    WireCodec.encode(peer.getLoader().answerPeer(request), PartitionPeers.Reply.class),
                    PartitionPeers.Reply.class));
            copies.addAll(reply.partitions());
            return reply;
        });
        createStore();
    }
}
