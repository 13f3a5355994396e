package com.sonmar.kafka;

import com.sonmar.ingest.format.InputRows;
import com.sonmar.kafka.client.SourceOptions;
import com.sonmar.log.entry.BucketRouter;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * The last batch of a task of release 0.3.0 or earlier, which appended to each shard separately. The task reads its records again, and
 * omits those that were written.
 *
 * @param endOffsets the exclusive end of the batch
 * @param leaderEpochs those at {@code endOffsets}
 * @param layout the one with which the batch was decoded
 * @param hasErrorRows whether the error table has its rejected records
 * @param writtenRanges the records whose rows some shards have
 */
public record PartialBatch(
        Map<Integer, Long> endOffsets,
        Map<Integer, Integer> leaderEpochs,
        BatchLayout layout,
        int shardCount,
        boolean hasErrorRows,
        List<WrittenRange> writtenRanges) {
    /** Each of {@code shards} has its rows of the offsets from {@code startOffset} to {@code endOffset}, exclusive. */
    record WrittenRange(int partition, long startOffset, long endOffset, Set<Integer> shards) {}

    /**
     * The records that remain to be written.
     *
     * @param countedRejectionCount how many of them the task's {@code rejectedCount} includes already
     */
    record Remainder(List<ConsumerRecord<byte[], byte[]>> records, int countedRejectionCount) {}

    static Remainder findRemainder(
            List<PartialBatch> batches, List<ConsumerRecord<byte[], byte[]>> records, SourceOptions options) {
        Remainder remainder = new Remainder(records, 0);
        for (PartialBatch batch : batches) {
            remainder = batch.omitWrittenRecords(remainder, options);
        }
        return remainder;
    }

    boolean endsAfter(Map<Integer, Long> offsets) {
        return endOffsets.entrySet().stream().anyMatch(end -> end.getValue() > offsets.getOrDefault(end.getKey(), 0L));
    }

    private Remainder omitWrittenRecords(Remainder input, SourceOptions options) {
        // A Debezium tombstone without a key gives neither a row nor a rejection.
        var records = input.records().stream()
                .filter(record -> record.offset() < endOffsets.getOrDefault(record.partition(), 0L))
                .filter(record -> !options.isDebezium() || record.key() != null || record.value() != null)
                .toList();
        DecodedBatch batch = DecodedBatch.decodeRecords(records, layout, options);
        Set<ConsumerRecord<byte[], byte[]>> written =
                new HashSet<>(hasErrorRows ? batch.rejections().keySet() : Set.of());
        var validRecords = records.stream()
                .filter(record -> !batch.rejections().containsKey(record))
                .iterator();
        // Without a bucket key, a batch went to one shard.
        boolean hasBucketKey = !layout.table().bucketKey().isEmpty();
        for (InputRows rows : batch.rows()) {
            int[] buckets = hasBucketKey
                    ? BucketRouter.getBuckets(layout.table(), rows.rows())
                    : new int[rows.rows().rowCount()];
            for (int bucket : buckets) {
                var record = validRecords.next();
                if (writtenRanges.stream()
                        .anyMatch(range -> range.partition() == record.partition()
                                && range.startOffset() <= record.offset()
                                && record.offset() < range.endOffset()
                                && (!hasBucketKey
                                        || range.shards().contains(BucketRouter.getShard(bucket, shardCount))))) {
                    written.add(record);
                }
            }
        }
        return new Remainder(
                input.records().stream()
                        .filter(record -> !written.contains(record))
                        .toList(),
                input.countedRejectionCount() + (hasErrorRows ? 0 : batch.getRejectedCount()));
    }
}
