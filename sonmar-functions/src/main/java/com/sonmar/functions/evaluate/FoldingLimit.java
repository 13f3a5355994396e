package com.sonmar.functions.evaluate;

import com.google.common.collect.Sets;
import com.sonmar.common.batch.GrowthLimit;
import com.sonmar.common.batch.ObjectVector;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.memory.HeapLimit;
import com.sonmar.common.type.ByteString;
import com.sonmar.functions.expression.Expression;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Bounds what folding adds to expressions that are retained together, which the length of their text does not show. Literals and
 * parameters have accounts of their own. Not thread-safe.
 */
public final class FoldingLimit {
    public static final long MAX_CONSTANT_BYTES =
            Math.max(16 << 20, GrowthLimit.MAX_GROWTH_BYTES + HeapLimit.COMPUTED_ROW.getBytes() / 2);

    /** A smaller constant is about as large as the nodes that compute it. */
    private static final int MIN_COUNTED_BYTES = 256;

    /** The folded value, its vector, its encoding in a fragment, and the row that it becomes part of. */
    private static final int CONSTANT_COPY_COUNT = 4;

    /** A folded node, and its copies in the pruned, encoded and compiled pipeline. */
    private static final int NODE_BYTES = 256;

    private static final int REPORT_STEP_BYTES = 1 << 20;
    private static final int NODES_PER_INTERRUPT_CHECK = 4096;

    private final LongConsumer sizeListener;
    private @Nullable Set<ByteString> seenStrings;
    private long constantBytes;
    private long nodeCount;
    private long reportedBytes;

    public FoldingLimit() {
        this(_ -> {});
    }

    /** @param sizeListener receives the estimated heap of the expressions so far, once that is large */
    public FoldingLimit(LongConsumer sizeListener) {
        this.sizeListener = sizeListener;
    }

    /** Counts a node of the input. Each use of a string is compiled and sent separately, so only its first use is free. */
    void addNode(Expression node) {
        if (++nodeCount % NODES_PER_INTERRUPT_CHECK == 0) {
            Futures.checkInterrupted();
        }
        if (node instanceof Expression.Constant constant
                && constant.value().object() instanceof ByteString string
                && string.bytes().length >= MIN_COUNTED_BYTES) {
            if (seenStrings == null) {
                seenStrings = Sets.newIdentityHashSet();
            }
            constantBytes += seenStrings.add(string) ? 0 : string.bytes().length;
        }
        checkSize();
    }

    /** Counts {@code result}, which replaces the constants {@code operands}. */
    void addResult(Expression result, List<Expression> operands) {
        constantBytes += estimateBytes(result);
        for (Expression operand : operands) {
            constantBytes -= estimateBytes(operand);
        }
        checkSize();
    }

    private static long estimateBytes(Expression expression) {
        long sizeInBytes = expression instanceof Expression.Constant constant
                ? ObjectVector.estimateSize(constant.value().object())
                : 0;
        return sizeInBytes < MIN_COUNTED_BYTES ? 0 : sizeInBytes;
    }

    private void checkSize() {
        if (constantBytes > MAX_CONSTANT_BYTES) {
            throw SqlState.OUT_OF_MEMORY.toException(
                    "the statement's computed and repeated constants exceed %d bytes; use shorter values, or give the node more heap",
                    MAX_CONSTANT_BYTES);
        }
        long sizeInBytes = CONSTANT_COPY_COUNT * constantBytes + NODE_BYTES * nodeCount;
        if (sizeInBytes >= reportedBytes + REPORT_STEP_BYTES) {
            sizeListener.accept(sizeInBytes);
            reportedBytes = sizeInBytes;
        }
    }
}
