package com.sonmar.functions.evaluate;

import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.DictionaryVector;
import com.sonmar.common.batch.DoubleVector;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.ObjectVector;
import com.sonmar.common.batch.RowCodes;
import com.sonmar.common.batch.SharedArrays;
import com.sonmar.common.batch.SimdKernels;
import com.sonmar.common.batch.UnboxedDecimals;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.TypeKind;
import com.sonmar.functions.scalar.DecimalKernels;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Assembles one vector from the results of branches, which cover all rows. A later branch overwrites an earlier one's rows. */
final class BranchMerger {
    private final DataType type;
    private final int count;
    private final ArrayPool pool = SharedArrays.getPool();
    private final List<Branch> branches = new ArrayList<>();

    /** {@code rows} has the row of each value, or is null if there is a value for every row. */
    private record Branch(int @Nullable [] rows, Vector values) {}

    BranchMerger(DataType type, int count) {
        this.type = type;
        this.count = count;
    }

    /** Records {@code values} as the results of the rows that no other branch has. */
    void setDefault(Vector values) {
        branches.addFirst(new Branch(null, values));
    }

    /** Records {@code values} as the results of {@code rows}, which it copies. */
    void addBranch(int[] rows, Vector values) {
        int[] copy = pool.takeInts(values.size());
        System.arraycopy(rows, 0, copy, 0, values.size());
        branches.add(new Branch(copy, values));
    }

    Vector build() {
        if (!branches.isEmpty() && branches.getLast().values.size() == count) {
            return branches.getLast().values;
        }
        return switch (type.getRepresentation()) {
            case LONG ->
                new LongVector(
                        mergeLongs(index -> ((LongVector) branches.get(index).values).values()), mergeNulls(), count);
            case DOUBLE -> new DoubleVector(mergeDoubles(), mergeNulls(), count);
            case BYTES -> mergeEntries();
            case OBJECT ->
                type.kind() == TypeKind.NUMERIC && mergeDecimals() instanceof Vector decimals
                        ? decimals
                        : mergeEntries();
        };
    }

    private long[] mergeLongs(IntFunction<long[]> valuesByBranch) {
        long[] merged = pool.takeLongs(count);
        for (int index = 0; index < branches.size(); index++) {
            long[] values = valuesByBranch.apply(index);
            int size = branches.get(index).values.size();
            if (branches.get(index).rows instanceof int[] rows) {
                for (int i = 0; i < size; i++) {
                    merged[rows[i]] = values[i];
                }
            } else {
                System.arraycopy(values, 0, merged, 0, size);
            }
        }
        return merged;
    }

    private double[] mergeDoubles() {
        double[] merged = pool.takeDoubles(count);
        for (Branch branch : branches) {
            DoubleVector doubles = (DoubleVector) branch.values;
            for (int i = 0; i < doubles.size(); i++) {
                merged[branch.rows == null ? i : branch.rows[i]] = doubles.values()[i];
            }
        }
        return merged;
    }

    private boolean @Nullable [] mergeNulls() {
        boolean[] merged = null;
        for (Branch branch : branches) {
            boolean[] nulls = branch.values.nulls();
            int size = branch.values.size();
            merged = merged == null && nulls != null ? pool.takeFlags(count) : merged;
            if (merged != null && branch.rows instanceof int[] rows) {
                for (int i = 0; i < size; i++) {
                    merged[rows[i]] = nulls != null && nulls[i];
                }
            } else if (merged != null && nulls != null) {
                System.arraycopy(nulls, 0, merged, 0, size);
            }
        }
        return merged == null || Arrays.equals(merged, 0, count, pool.takeFlags(count), 0, count) ? null : merged;
    }

    /** Returns null unless longs hold all values at one scale. */
    private @Nullable Vector mergeDecimals() {
        int scale = 0;
        for (Branch branch : branches) {
            if (ObjectVector.getUnboxed(branch.values) instanceof UnboxedDecimals decimals) {
                scale = Math.max(scale, decimals.scale());
            }
        }
        List<UnboxedDecimals> parts = new ArrayList<>();
        List<LongVector> alignedParts = new ArrayList<>();
        boolean isUniform = true;
        boolean hasFractions = false;
        for (Branch branch : branches) {
            if (!(ObjectVector.getUnboxed(branch.values) instanceof UnboxedDecimals decimals)
                    || !(DecimalKernels.raiseScale(decimals, scale) instanceof LongVector aligned)) {
                return null;
            }
            parts.add(decimals);
            hasFractions |= decimals.fractions() != null;
            alignedParts.add(aligned);
            isUniform &= decimals.displayScales() == null && decimals.scale() == scale;
        }
        return new UnboxedDecimals(
                        new LongVector(
                                mergeLongs(index -> alignedParts.get(index).values()), mergeNulls(), count),
                        scale,
                        isUniform ? null : mergeLongs(index -> parts.get(index).expandDisplayScales(pool)),
                        hasFractions ? mergeLongs(index -> parts.get(index).expandFractions(pool)) : null)
                .toVector();
    }

    private Vector mergeEntries() {
        VectorBuilder entries = new VectorBuilder(type, 0);
        int[] entryIndexes = pool.takeInts(count);
        for (Branch branch : branches) {
            int base = entries.size();
            int size = branch.values.size();
            int[] rows = branch.rows;
            int[] codes = null;
            if (branch.values instanceof DictionaryVector encoded
                    && encoded.dictionary().size() < size) {
                codes = RowCodes.ofDictionary(encoded).codes();
                entries.appendAll(encoded.dictionary());
                if (encoded.nulls() != null) {
                    entries.appendNull();
                }
            } else if (branch.values.nulls() instanceof boolean[] nulls
                    && SimdKernels.selectFlags(nulls, size, false, pool.takeInts(size)) == 0) {
                codes = RowCodes.ofConstant(size).codes();
                entries.appendNull();
            } else {
                entries.appendAll(branch.values);
            }
            for (int i = 0; i < size; i++) {
                entryIndexes[rows == null ? i : rows[i]] = base + (codes == null ? i : codes[i]);
            }
        }
        Vector values = entries.build();
        return values.size() < count
                ? Selections.expandEntries(values, entryIndexes, count)
                : values.select(entryIndexes, count);
    }
}
