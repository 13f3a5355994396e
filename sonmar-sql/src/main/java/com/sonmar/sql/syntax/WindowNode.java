package com.sonmar.sql.syntax;

import com.sonmar.execution.plan.WindowCall.BoundKind;
import com.sonmar.execution.plan.WindowCall.Exclusion;
import com.sonmar.execution.plan.WindowCall.Unit;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The window after OVER, or in a WINDOW clause.
 *
 * @param baseName the named window that this one extends
 * @param isReference marks {@code OVER name} without parentheses, which also takes that window's frame
 */
public record WindowNode(
        int offset,
        @Nullable String baseName,
        boolean isReference,
        List<ExpressionNode> partitionBy,
        List<QueryNode.SortItem> orderBy,
        @Nullable Frame frame) {
    public record Frame(Unit unit, FrameBound start, FrameBound end, Exclusion exclusion) {}

    public record FrameBound(BoundKind kind, @Nullable ExpressionNode distance) {}
}
