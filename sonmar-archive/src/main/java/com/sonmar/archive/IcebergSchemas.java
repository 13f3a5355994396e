package com.sonmar.archive;

import com.sonmar.archive.parquet.ParquetTypes;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Representation;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/** Maps table definitions and statistics to Iceberg's. */
final class IcebergSchemas {
    /** The spec of files whose rows do not share a day. */
    static final int UNPARTITIONED_SPEC_ID = 0;

    static final int DAY_SPEC_ID = 1;
    static final int FORMAT_VERSION = 3;
    private static final String NAME_PROPERTY = "sonmar.table-name";

    private IcebergSchemas() {}

    /** Returns the metadata of a table with no snapshot. Its UUID is the same before and after the first commit. */
    static TableMetadata createMetadata(TableDefinition table, String location) {
        Schema schema = createSchema(table);
        TableMetadata.Builder builder = TableMetadata.buildFromEmpty(FORMAT_VERSION)
                .assignUUID(UUID.nameUUIDFromBytes(location.getBytes(StandardCharsets.UTF_8))
                        .toString())
                .setLocation(location)
                .setProperties(Map.of(NAME_PROPERTY, table.name()))
                .setCurrentSchema(schema, schema.highestFieldId())
                .setDefaultPartitionSpec(PartitionSpec.unpartitioned())
                .setDefaultSortOrder(SortOrder.unsorted());
        if (table.timeColumn() != null) {
            String timeColumn = table.columns().get(table.timeColumn()).name();
            builder.setDefaultPartitionSpec(PartitionSpec.builderFor(schema)
                    .withSpecId(DAY_SPEC_ID)
                    .day(timeColumn, "_sonmar_day")
                    .build());
        }
        return builder.build();
    }

    /**
     * Returns {@code metadata} without its snapshots, and with the name and the columns that ALTER TABLE has given {@code
     * table} since. Each catalog version names its own metadata file, so that file needs no history, and Iceberg rejects
     * any change to metadata whose history is ahead of this node's clock.
     */
    static TableMetadata updateMetadata(TableMetadata metadata, TableDefinition table) {
        return TableMetadata.buildFrom(metadata)
                .setPreviousFileLocation(null)
                .removeSnapshots(metadata.snapshots())
                .setCurrentSchema(createSchema(table), metadata.lastColumnId())
                .setProperties(Map.of(NAME_PROPERTY, table.name()))
                .build();
    }

    private static Schema createSchema(TableDefinition table) {
        return new Schema(StoredColumns.getColumns(table).stream()
                .map(column -> Types.NestedField.builder()
                        .withId(column.id())
                        .withName(column.name())
                        .isOptional(column.nullable())
                        .ofType(toIcebergType(column.type()))
                        .build())
                .toList());
    }

    private static Type toIcebergType(DataType type) {
        return switch (type.kind()) {
            case BOOLEAN -> Types.BooleanType.get();
            case SMALLINT, INTEGER -> Types.IntegerType.get();
            case BIGINT -> Types.LongType.get();
            case REAL -> Types.FloatType.get();
            case DOUBLE -> Types.DoubleType.get();
            case NUMERIC -> {
                if (ParquetTypes.isDecimal(type)) {
                    yield Types.DecimalType.of(type.precision(), type.scale());
                }
                yield type.getRepresentation() == Representation.LONG ? Types.LongType.get() : Types.StringType.get();
            }
            case TEXT, VARCHAR, JSONB, INTERVAL, ARRAY -> Types.StringType.get();
            case BYTEA -> Types.BinaryType.get();
            case UUID -> Types.UUIDType.get();
            case DATE -> Types.DateType.get();
            case TIME -> Types.TimeType.get();
            case TIMESTAMP -> Types.TimestampType.withoutZone();
            case TIMESTAMPTZ -> Types.TimestampType.withZone();
            default -> throw SqlState.FEATURE_NOT_SUPPORTED.toException("type %s cannot be archived", type);
        };
    }

    /** Iceberg encodes a bound as Parquet does, except that a decimal is big-endian and of minimal length. */
    static ByteBuffer encodeBound(Column column, Object bound) {
        return ByteBuffer.wrap(
                ParquetTypes.isDecimal(column.type())
                        ? BigInteger.valueOf((Long) bound).toByteArray()
                        : ParquetTypes.encodeBound(column, bound));
    }

    static Object decodeBound(DataType type, ByteBuffer bound) {
        byte[] bytes = org.apache.iceberg.util.ByteBuffers.toByteArray(bound);
        return ParquetTypes.isDecimal(type)
                ? new BigInteger(bytes).longValueExact()
                : ParquetTypes.decodeBound(type, bytes);
    }

    static int getSpecId(ArchiveFile file) {
        return file.day() == null ? UNPARTITIONED_SPEC_ID : DAY_SPEC_ID;
    }

    /** Returns the values of {@code column}, which is held as integers, in {@code file}. */
    static IntegerRange decodeRange(DataFile file, @Nullable Column column) {
        if (column == null) {
            return IntegerRange.EMPTY;
        }
        ByteBuffer min = file.lowerBounds().get(column.id());
        ByteBuffer max = file.upperBounds().get(column.id());
        return min == null || max == null
                ? IntegerRange.EMPTY
                : new IntegerRange((Long) decodeBound(column.type(), min), (Long) decodeBound(column.type(), max));
    }
}
