package com.sonmar.union;

import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Representation;
import java.util.List;

/** The bytes of variable-length values beyond those that a limit on the number of rows already bounds. */
public final class ExcessBytes {
    /** A limit on the number of rows assumes values up to this size. */
    public static final int VALUE_BYTES = 16;

    private ExcessBytes() {}

    public static boolean isVariableLength(DataType type) {
        return type.getRepresentation() == Representation.BYTES || type.getRepresentation() == Representation.OBJECT;
    }

    /** Returns the excess of {@code valueCount} values that have {@code sizeInBytes} together. */
    public static long computeExcess(long sizeInBytes, long valueCount) {
        return Math.max(0, sizeInBytes - VALUE_BYTES * valueCount);
    }

    /** Estimates the excess of the {@code columns} of {@code run}, without fetching them. */
    public static long estimateExcess(TableDefinition table, RowRun run, List<Integer> columns) {
        long byteCount = 0;
        for (int column : columns) {
            if (isVariableLength(table.getColumnType(column))) {
                byteCount += computeExcess(run.estimateSizeInBytes(List.of(column)), run.estimateRowCount());
            }
        }
        return byteCount;
    }
}
