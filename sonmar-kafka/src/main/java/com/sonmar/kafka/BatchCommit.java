package com.sonmar.kafka;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.error.SonmarException;
import com.sonmar.ingest.LogWriteService;
import com.sonmar.ingest.RefusedUpdateException;
import com.sonmar.ingest.WriteCommand;
import com.sonmar.kafka.client.SourceOptions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** Commits the decoded {@code records}. Only the write finds the updates that are out of order or make their rows too large, so it moves those to the error table. */
record BatchCommit(
        List<ConsumerRecord<byte[], byte[]>> records,
        BatchLayout layout,
        SourceOptions options,
        UnaryOperator<byte[]> toJson,
        Map<ConsumerRecord<byte[], byte[]>, SonmarException> knownRefusals) {
    /** @param next the progress after {@code decoded}, with its rejections */
    void commitBatch(
            DecodedBatch decoded,
            TaskProgress next,
            ProgressRegister register,
            LogWriteService.MemoryReservation memory) {
        Map<ConsumerRecord<byte[], byte[]>, SonmarException> refusals = new HashMap<>(knownRefusals);
        DecodedBatch batch = decoded;
        while (true) {
            try {
                register.commitRows(
                        memory.beginTransaction(),
                        next.toBuilder()
                                .addCounts(0, refusals.size() - knownRefusals.size())
                                .buildProgress(),
                        List.of(
                                new WriteCommand.Rows(layout.table(), batch.rows()),
                                new WriteCommand.Rows(layout.errorTable(), batch.errorRows())));
                return;
            } catch (RefusedUpdateException e) {
                if (options.isDebezium()) {
                    // Its row indexes are not those of its records, so BatchBisector finds the record.
                    throw e;
                }
                SonmarException reason = new SonmarException(e.getState(), e.getReason());
                List<ConsumerRecord<byte[], byte[]>> accepted = listAcceptedRecords(batch);
                e.getRowIndexes().stream().forEach(index -> refusals.put(accepted.get(index), reason));
                batch = requireNonNull(DecodedBatch.tryDecodeRecords(records, layout, options, toJson, refusals));
            }
        }
    }

    private List<ConsumerRecord<byte[], byte[]>> listAcceptedRecords(DecodedBatch batch) {
        return records.stream()
                .filter(record -> !batch.rejections().containsKey(record))
                .toList();
    }
}
