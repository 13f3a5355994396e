package com.sonmar.execution.join;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BinaryVector;
import com.sonmar.common.batch.BytesVector;
import com.sonmar.common.batch.DoubleVector;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.ObjectVector;
import com.sonmar.common.batch.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gathers some columns of pairs of a probe row and a build row. */
final class PairColumns {
    private final Batch build;
    private final int probeColumnCount;
    private final List<Integer> columns;

    /** {@code columns} index the probe columns followed by the build columns. */
    PairColumns(Batch build, int probeColumnCount, List<Integer> columns) {
        this.build = build;
        this.probeColumnCount = probeColumnCount;
        this.columns = columns;
    }

    /** Returns the first {@code count} pairs. If {@code buildRows} is null, the build columns are NULL. */
    Batch gatherPairs(Batch probe, int[] probeRows, int @Nullable [] buildRows, int count) {
        boolean isWholeProbe = count == probe.rowCount() && isIdentity(probeRows, count);
        List<Vector> vectors = new ArrayList<>(columns.size());
        for (int column : columns) {
            if (column < probeColumnCount) {
                Vector vector = probe.getColumn(column);
                vectors.add(isWholeProbe ? vector : vector.selectShared(probeRows, count));
            } else {
                Vector vector = build.getColumn(column - probeColumnCount);
                vectors.add(buildRows == null ? createNulls(vector, count) : vector.selectShared(buildRows, count));
            }
        }
        return new Batch(vectors, count);
    }

    private static boolean isIdentity(int[] rows, int count) {
        for (int i = 0; i < count; i++) {
            if (rows[i] != i) {
                return false;
            }
        }
        return true;
    }

    private static Vector createNulls(Vector template, int count) {
        boolean[] nulls = new boolean[count];
        Arrays.fill(nulls, true);
        return switch (template) {
            case LongVector _ -> new LongVector(new long[count], nulls, count);
            case DoubleVector _ -> new DoubleVector(new double[count], nulls, count);
            case BinaryVector _ -> new BytesVector(new byte[0], new int[count + 1], nulls, count);
            case ObjectVector _ -> new ObjectVector(new Object[count], nulls, count);
        };
    }
}
