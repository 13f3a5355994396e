package com.sonmar.functions.scalar;

import com.sonmar.common.batch.LongVector;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.functions.expression.Expression;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/** Tests a timestamp against many ranges. They are one constant, so their number adds nothing to the cost of compiling the call. */
public final class RangeSearch {
    private static final String FUNCTION = "is within ranges";

    private RangeSearch() {}

    /** Returns whether {@code time} is in a range, and false for NULL. {@code boundaries} ascend, and alternate between starts and exclusive ends. */
    public static Expression createCall(Expression time, long[] boundaries) {
        ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES * boundaries.length);
        bytes.asLongBuffer().put(boundaries);
        return new Expression.Call(
                FUNCTION,
                List.of(time, new Expression.Constant(new Value(DataType.BYTEA, new ByteString(bytes.array())))),
                DataType.BOOLEAN);
    }

    static void register(FunctionRegistry registry) {
        for (DataType type : List.of(DataType.TIMESTAMP, DataType.TIMESTAMPTZ)) {
            registry.define(FUNCTION)
                    .withParameters(type, DataType.BYTEA)
                    .withResult(DataType.BOOLEAN)
                    .withTraits(ScalarFunction.Trait.NEVER_FAILS, ScalarFunction.Trait.ACCEPTS_NULL)
                    .implement(
                            site -> Kernels.specializeNullableOn(site, 1, bytes -> createKernel((ByteString) bytes)));
        }
    }

    /** A row is usually between the same two boundaries as the previous one. */
    private static Kernel createKernel(ByteString bytes) {
        long[] boundaries = new long[bytes.bytes().length / Long.BYTES];
        ByteBuffer.wrap(bytes.bytes()).asLongBuffer().get(boundaries);
        return (arguments, count) -> {
            LongVector times = (LongVector) arguments[0];
            long[] results = new long[count];
            long start = 0;
            long end = 0;
            int passedCount = 0;
            for (int row = 0; row < count; row++) {
                long time = times.values()[row];
                if (time < start || time >= end) {
                    int index = Arrays.binarySearch(boundaries, time);
                    passedCount = index < 0 ? ~index : index + 1;
                    start = passedCount == 0 ? Long.MIN_VALUE : boundaries[passedCount - 1];
                    end = passedCount == boundaries.length ? Long.MAX_VALUE : boundaries[passedCount];
                }
                results[row] = times.isNull(row) ? 0 : passedCount & 1;
            }
            return LongVector.of(results);
        };
    }
}
