package com.sonmar.ingest.mutation;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.sonmar.common.schema.DeletedKeys;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The version of each value in a row that partial updates have changed, by which a late whole row replaces only the older values.
 * {@link DeletedKeys} stores them with a hash of the row, so a row of a later version makes them void. See also {@link ConditionalWrite#resetKeys}.
 */
final class ColumnVersions {
    private final TableDefinition table;

    /** Only those above {@code baseVersion}. */
    private final Map<Integer, Long> versionsByColumnId = new TreeMap<>();

    /** The version of the key's last whole row. */
    private long baseVersion;

    ColumnVersions(TableDefinition table, long baseVersion) {
        this.table = table;
        this.baseVersion = baseVersion;
    }

    /** Returns null if {@code encoded} belongs to another row than the one with {@code values}, by column index. */
    static @Nullable ColumnVersions decode(
            TableDefinition table, ByteString encoded, IntFunction<@Nullable Object> values) {
        ByteBuffer buffer = ByteBuffer.wrap(encoded.bytes());
        if (buffer.getLong() != hashRow(table, values)) {
            return null;
        }
        ColumnVersions result = new ColumnVersions(table, buffer.getLong());
        while (buffer.hasRemaining()) {
            result.versionsByColumnId.put(buffer.getInt(), buffer.getLong());
        }
        return result;
    }

    /** docs/storage-format.md has the format. */
    ByteString encode(IntFunction<@Nullable Object> values) {
        ByteBuffer buffer = ByteBuffer.allocate(
                        2 * Long.BYTES + versionsByColumnId.size() * (Integer.BYTES + Long.BYTES))
                .putLong(hashRow(table, values))
                .putLong(baseVersion);
        versionsByColumnId.forEach(
                (columnId, version) -> buffer.putInt(columnId).putLong(version));
        return new ByteString(buffer.array());
    }

    long getBaseVersion() {
        return baseVersion;
    }

    /** Records an update of the {@code columns} with these indexes. Returns whether the version of one has increased. */
    boolean addUpdate(BitSet columns, long version) {
        boolean hasIncreased = false;
        for (int column : columns.stream().toArray()) {
            if (isValueColumn(column) && getVersion(column) < version) {
                versionsByColumnId.put(table.columns().get(column).id(), version);
                hasIncreased = true;
            }
        }
        return hasIncreased;
    }

    /** Records a whole row that is not below the base version, and returns the indexes of the columns that take its values. */
    BitSet addWholeRow(long version) {
        baseVersion = version;
        versionsByColumnId.values().removeIf(columnVersion -> columnVersion <= version);
        BitSet columns = new BitSet();
        for (int column = 0; column < table.columns().size(); column++) {
            columns.set(column, isValueColumn(column) && getVersion(column) == version);
        }
        return columns;
    }

    private boolean isValueColumn(int column) {
        return column != KeyVersions.getColumn(table) && !table.primaryKey().contains(column);
    }

    private long getVersion(int column) {
        return versionsByColumnId.getOrDefault(table.columns().get(column).id(), baseVersion);
    }

    /** Omits NULLs, so that ADD COLUMN changes no hash. */
    private static long hashRow(TableDefinition table, IntFunction<@Nullable Object> values) {
        Hasher hasher = Hashing.murmur3_128().newHasher();
        for (int column = 0; column < table.columns().size(); column++) {
            if (values.apply(column) instanceof Object value) {
                RowReference.hashValue(
                        hasher.putInt(table.columns().get(column).id()),
                        normalizeValue(table.getColumnType(column), value));
            }
        }
        return hasher.hash().asLong();
    }

    /** Returns a decimal as the unscaled {@code Long} of a narrow column if it fits, so that widening its column changes no hash. */
    private static Object normalizeValue(DataType type, Object value) {
        if (value instanceof BigDecimal decimal && type.precision() > 0) {
            BigInteger unscaled = decimal.movePointRight(type.scale()).toBigInteger();
            return unscaled.bitLength() < Long.SIZE ? Long.valueOf(unscaled.longValue()) : unscaled;
        }
        return value;
    }
}
