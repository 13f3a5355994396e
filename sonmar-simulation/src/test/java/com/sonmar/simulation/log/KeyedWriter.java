package com.sonmar.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.log.AppendRequest;
import com.sonmar.log.AppendResult;
import com.sonmar.log.IdempotentPart;
import com.sonmar.log.LogClient;
import com.sonmar.log.RefusalReason;
import com.sonmar.simulation.environment.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Appends small entries with idempotency keys to shard 0, and remembers their results. */
final class KeyedWriter {
    private final Scheduler scheduler;
    private final LogClient client;
    private final List<AppendResult> committedResults = new ArrayList<>();

    KeyedWriter(LogCluster cluster) {
        scheduler = cluster.scheduler;
        client = cluster.startClient();
    }

    static AppendRequest createRequest(int keyIndex, long minPosition) {
        return AppendRequest.of(0, 1, 0, new byte[20], keyIndex)
                .withIdempotentPart(new IdempotentPart("key-" + keyIndex, 0).withMinPosition(minPosition));
    }

    AppendResult append(int keyIndex) {
        return scheduler.getResult(client.append(createRequest(keyIndex, 0)));
    }

    /** Appends up to {@code maxCount} new keys, and returns how many committed before the disks were full. */
    int appendNewKeys(int maxCount) {
        for (int count = 0; count < maxCount; count++) {
            AppendResult result = append(committedResults.size());
            if (result instanceof AppendResult.Refused refusal && refusal.reason() == RefusalReason.DISK_FULL) {
                return count;
            }
            assertThat(result).isInstanceOf(AppendResult.Committed.class);
            committedResults.add(result);
        }
        return maxCount;
    }

    void assertRetriesGetOriginalResults() {
        assertThat(IntStream.range(0, committedResults.size()).mapToObj(this::append))
                .isNotEmpty()
                .isEqualTo(committedResults);
    }

    /** Trims every shard to its end, and waits until the nodes have freed the space. */
    void trimLog() {
        List<Long> ends = scheduler.getResult(client.runCutRound()).positions();
        IntStream.range(0, ends.size()).forEach(shard -> scheduler.getResult(client.trim(shard, ends.get(shard))));
        scheduler.runFor(Duration.ofSeconds(1));
    }
}
