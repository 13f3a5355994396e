package com.sonmar.ingest;

import com.sonmar.common.batch.Vector;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.log.entry.BucketRouter;
import com.sonmar.log.entry.RowChanges;
import java.util.List;
import java.util.stream.IntStream;

/** The rows of a write that go to one shard in one log entry. */
sealed interface Part {
    TableDefinition table();

    int shard();

    /** Returns the hash of each row's primary key; empty for an append-only table. */
    long[] keyHashes();

    int getRowCount();

    byte[] getPayload();

    RowChanges getChanges();

    long getSizeInBytes();

    static long sumSizes(List<Part> parts) {
        return parts.stream().mapToLong(Part::getSizeInBytes).sum();
    }

    /** Returns whether a row of {@code parts} is not NULL in {@code column}. */
    static boolean hasValue(List<Part> parts, Column column) {
        return parts.stream().anyMatch(part -> {
            Vector values = part.getChanges()
                    .rows()
                    .columns()
                    .get(part.table().columns().indexOf(column));
            return !IntStream.range(0, values.size()).allMatch(values::isNull);
        });
    }

    /** A part that is encoded when it is sent, so that it can share an entry with others. */
    record Unencoded(TableDefinition table, int shard, RowChanges changes, long[] keyHashes) implements Part {
        static Unencoded create(TableDefinition table, int shard, RowChanges changes) {
            return new Unencoded(
                    table,
                    shard,
                    changes,
                    table.isKeyed() ? BucketRouter.getKeyHashes(table, changes.rows()) : new long[0]);
        }

        @Override
        public int getRowCount() {
            return changes.getRowCount();
        }

        @Override
        public byte[] getPayload() {
            return changes.encode(table);
        }

        @Override
        public RowChanges getChanges() {
            return changes;
        }

        @Override
        public long getSizeInBytes() {
            return changes.rows().getSizeInBytes() + (long) Long.BYTES * keyHashes.length;
        }

        Encoded encode() {
            return new Encoded(table, shard, getPayload(), getRowCount(), keyHashes);
        }
    }

    record Encoded(TableDefinition table, int shard, byte[] payload, int rowCount, long[] keyHashes) implements Part {
        @Override
        public int getRowCount() {
            return rowCount;
        }

        @Override
        public byte[] getPayload() {
            return payload;
        }

        @Override
        public RowChanges getChanges() {
            return RowChanges.decode(table, payload);
        }

        @Override
        public long getSizeInBytes() {
            return payload.length + (long) Long.BYTES * keyHashes.length;
        }
    }
}
