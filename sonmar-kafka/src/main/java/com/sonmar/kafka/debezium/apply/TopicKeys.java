package com.sonmar.kafka.debezium.apply;

import com.fasterxml.jackson.core.JsonParser;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.functions.format.TextFormat;
import com.sonmar.ingest.format.InputRows;
import com.sonmar.ingest.format.JsonDocumentReader;
import com.sonmar.kafka.client.BoundedConsumer;
import com.sonmar.kafka.client.RangeReader;
import com.sonmar.kafka.debezium.decode.DebeziumEvents;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** Finds the keys of a table that its topic has an event of. Only those are known to have come from the source table. */
public record TopicKeys(RangeReader ranges, Map<Integer, Long> startOffsets, Map<Integer, Long> endOffsets) {
    private static final int MAX_BUFFERED_BYTES = 1 << 20;

    /** Returns a hash of the primary key of each of {@code rows}, which have all columns of {@code table}. */
    public static long[] hashKeys(TableDefinition table, InputRows rows) {
        TextFormat format = new TextFormat("UTC");
        long[] hashes = new long[rows.rows().rowCount()];
        for (int row = 0; row < hashes.length; row++) {
            Hasher hasher = Hashing.murmur3_128().newHasher();
            for (int column : table.primaryKey()) {
                Vector values = rows.rows().getColumn(column);
                hasher.putUnencodedChars(
                                values.isNull(row) ? "" : format.format(table.getColumnType(column), values, row))
                        .putChar('\0');
            }
            hashes[row] = hasher.hash().asLong();
        }
        return hashes;
    }

    /** Reads the topic, and returns a predicate for those {@code sortedHashes} whose keys it has. */
    public LongPredicate findKeys(TableDefinition table, long[] sortedHashes) {
        KeyDocuments documents = new KeyDocuments(table, sortedHashes);
        ranges.readRange(startOffsets, endOffsets, documents::addRecord);
        documents.decodeRecords();
        return hash -> {
            int index = Arrays.binarySearch(sortedHashes, hash);
            return index >= 0 && documents.foundIndexes.get(index);
        };
    }

    private static final class KeyDocuments implements JsonDocumentReader.Documents {
        private final TableDefinition table;
        private final DebeziumEvents events;
        private final long[] sortedHashes;
        private final BitSet foundIndexes = new BitSet();
        private final List<ConsumerRecord<byte[], byte[]>> records = new ArrayList<>();
        private long bufferedBytes;

        KeyDocuments(TableDefinition table, long[] sortedHashes) {
            this.table = table;
            this.sortedHashes = sortedHashes;
            events = new DebeziumEvents(table);
        }

        void addRecord(ConsumerRecord<byte[], byte[]> record) {
            records.add(record);
            bufferedBytes += BoundedConsumer.getSizeInBytes(record)
                    + (long) Long.BYTES * table.columns().size();
            if (bufferedBytes > MAX_BUFFERED_BYTES) {
                decodeRecords();
            }
        }

        void decodeRecords() {
            try {
                JsonDocumentReader reader = new JsonDocumentReader(table, this, true);
                for (var rows = reader.readNext(); rows != null; rows = reader.readNext()) {
                    Arrays.stream(hashKeys(table, rows.rows()))
                            .mapToInt(hash -> Arrays.binarySearch(sortedHashes, hash))
                            .filter(index -> index >= 0)
                            .forEach(foundIndexes::set);
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            records.clear();
            bufferedBytes = 0;
        }

        @Override
        public int getCount() {
            return records.size();
        }

        @Override
        public boolean hasImplicitNulls() {
            return false;
        }

        @Override
        public @Nullable JsonParser openDocument(int index) throws IOException {
            return events.openKey(records.get(index).key(), records.get(index).value());
        }

        @Override
        public void rejectDocument(int index, SonmarException reason) {
            // A record without a valid key has written no row.
        }
    }
}
