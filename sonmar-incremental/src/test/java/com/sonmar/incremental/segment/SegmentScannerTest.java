package com.sonmar.incremental.segment;

import static com.sonmar.incremental.TableFixture.NOW;
import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.type.ByteString;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SegmentScannerTest extends StoreFixture {
    /** Rows without NULL are in packed columns. A query's first executions test their values, and later ones their indexes. */
    @Test
    void filtersPackedColumnsWithAndWithoutIndexes() {
        checkQuery("SELECT count(channel), count(store), sum(id) FROM orders", tables.getPositions());
        List<String> channels = List.of("web", "app", "store", "phone", "mail");
        for (int round = 0; round < 4; round++) {
            int channelCount = 2 + round;
            tables.appendRows(
                    "orders",
                    LongStream.range(9000L * round, 9000L * round + 10_000)
                            .mapToObj(id -> List.<Object>of(
                                    id == 5 ? Long.MAX_VALUE : id,
                                    NOW - random.nextLong(HOUR),
                                    random.nextLong(40),
                                    ByteString.ofUtf8(channels.get(random.nextInt(channelCount))),
                                    random.nextLong(-500, 10_000)))
                            .toList(),
                    _ -> false);
            cuts.add(tables.getPositions());
            if (round < 2) {
                foldAllChanges();
            }
        }
        for (String filter : List.of(
                "store = 3",
                "store = 4 AND channel = 'web'",
                "store = 5 AND amount > 20",
                "store <> 7",
                "(store = 7 OR channel = 'app')",
                "store = 6 AND (id = 5 OR amount > 70 OR channel = 'web')",
                "id >= 17000",
                "id <> 12",
                "channel = 'phone'",
                "channel = 'absent'",
                "channel IN ('mail', 'app', NULL)",
                "channel > 'phone' AND amount <= 0",
                "channel <> 'web' AND amount >= 99.5 AND store % 2 = 0")) {
            for (String times : List.of(
                    "true",
                    "t >= now() - interval '20 minutes'",
                    "t BETWEEN now() - interval '9 minutes' AND now() - interval '8 minutes'")) {
                checkAllCuts(
                        "SELECT channel, count(*), sum(amount), sum(extract(epoch FROM t)) FROM orders WHERE %s AND %s GROUP BY 1"
                                .formatted(filter, times));
            }
        }
        Segment largest = Collections.max(listSegments(), Comparator.comparingInt(Segment::rowCount));
        assertThat(tables.getContext()
                        .scheduler()
                        .getIndexes()
                        .findBlocks(largest, largest.layout().columns().indexOf(CHANNEL_COLUMN)))
                .isNotNull();
    }
}
