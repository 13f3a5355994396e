package com.sonmar.ingest.append;

import com.sonmar.common.schema.TableDefinition;
import com.sonmar.log.entry.BucketRouter;
import com.sonmar.log.entry.RowChanges;
import java.util.List;

/** The rows of a write that go to one shard in one log entry. */
public sealed interface Part {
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

    /** Returns the changes with the columns of {@code layout}, which is another version of the table. */
    default RowChanges getChanges(TableDefinition layout) {
        return table().hasSameLayout(layout) ? getChanges() : RowChanges.decode(layout, getPayload());
    }

    static long countKeys(List<Part> parts) {
        return parts.stream().mapToLong(part -> part.keyHashes().length).sum();
    }

    /** Returns whether all of {@code parts} are {@link Unencoded}, and have at most {@code maxBytes} together. */
    static boolean areUnencoded(List<Part> parts, long maxBytes) {
        return parts.stream().allMatch(Unencoded.class::isInstance) && sumSizes(parts) <= maxBytes;
    }

    /** A part that is encoded when it is sent, so that it can share an entry with others. */
    record Unencoded(TableDefinition table, int shard, RowChanges changes, long[] keyHashes) implements Part {
        public static Unencoded create(TableDefinition table, int shard, RowChanges changes) {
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

        public Encoded encode() {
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
