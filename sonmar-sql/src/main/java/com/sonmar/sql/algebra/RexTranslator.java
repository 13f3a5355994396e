package com.sonmar.sql.algebra;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.plan.AggregateCall;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expression.ColumnReference;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.resolve.FunctionResolver;
import com.sonmar.functions.resolve.Volatility;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.apache.calcite.rel.RelCollations;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeFactory;
import org.apache.calcite.rel.type.RelDataTypeSystem;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.sql.SqlAggFunction;
import org.apache.calcite.sql.SqlFunction;
import org.apache.calcite.sql.SqlFunctionCategory;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.type.ReturnTypes;
import org.apache.calcite.sql.type.SqlTypeFactoryImpl;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.util.Optionality;

/**
 * Translates one statement's expressions to Calcite's and back.
 *
 * <p>Calcite sees only which columns an expression reads, and the conjuncts of a predicate. Each expression becomes a
 * call of an opaque operator that holds it as a template, and each column has the type ANY. So Calcite cannot simplify,
 * evaluate or retype anything with its own semantics.
 */
final class RexTranslator {
    static final RexBuilder REX_BUILDER = new RexBuilder(new SqlTypeFactoryImpl(RelDataTypeSystem.DEFAULT));
    private static final RelDataType COLUMN_TYPE = createNullableType(SqlTypeName.ANY);
    private static final RelDataType PREDICATE_TYPE = createNullableType(SqlTypeName.BOOLEAN);
    static final AggregateCall COUNT_ROWS = new AggregateCall("count", List.of(), false, null, DataType.BIGINT);

    /** Calcite's join rules take time quadratic in the number of conjuncts. */
    private static final int MAX_CONJUNCT_COUNT = 10_000;

    private final Map<Expression, OpaqueFunction> functions = new HashMap<>();
    private int aggregateCount;
    private boolean hasVolatileCall;

    static RelDataType createRowType(int columnCount) {
        RelDataTypeFactory.Builder row = REX_BUILDER.getTypeFactory().builder();
        for (int column = 0; column < columnCount; column++) {
            row.add("c" + column, COLUMN_TYPE);
        }
        return row.build();
    }

    /** Returns whether any expression so far has a value that depends on where in the plan it is evaluated. */
    boolean hasVolatileCall() {
        return hasVolatileCall;
    }

    RexNode toRex(Expression expression) {
        return expression instanceof ColumnReference column
                ? new RexInputRef(column.index(), COLUMN_TYPE)
                : createCall(expression, COLUMN_TYPE);
    }

    RexNode toPredicate(Expression predicate) {
        List<Expression> conjuncts = Expressions.splitConjuncts(predicate);
        if (conjuncts.size() > MAX_CONJUNCT_COUNT) {
            throw SqlState.STATEMENT_TOO_COMPLEX.toException(
                    "a condition of %d AND operands exceeds the limit of %d", conjuncts.size(), MAX_CONJUNCT_COUNT);
        }
        return RexUtil.composeConjunction(
                REX_BUILDER,
                conjuncts.stream()
                        .map(conjunct -> createCall(conjunct, PREDICATE_TYPE))
                        .toList());
    }

    /** The arguments stay inside the operator, so that they are evaluated only on rows that pass the call's filter. */
    org.apache.calcite.rel.core.AggregateCall toAggregateCall(AggregateCall call, int columnShift) {
        List<Integer> columns = new ArrayList<>();
        AggregateCall template = rewriteCall(call, expression -> toTemplate(expression, columns));
        return org.apache.calcite.rel.core.AggregateCall.create(
                new OpaqueAggregate("a" + aggregateCount++, template),
                false,
                false,
                false,
                List.of(),
                columns.stream().map(column -> column + columnShift).toList(),
                -1,
                null,
                RelCollations.EMPTY,
                COLUMN_TYPE,
                null);
    }

    /** {@code columns} gives the value of each input column. */
    static Expression toExpression(RexNode node, List<Expression> columns) {
        if (node instanceof RexInputRef reference) {
            return columns.get(reference.getIndex());
        }
        if (node instanceof RexLiteral literal) {
            // Besides TRUE, Calcite's only literal is the unread column that it leaves in an empty projection.
            return literal.isAlwaysTrue() ? Expressions.TRUE : Expressions.FALSE;
        }
        RexCall call = (RexCall) node;
        List<Expression> operands = call.getOperands().stream()
                .map(operand -> toExpression(operand, columns))
                .toList();
        return call.isA(SqlKind.AND)
                ? Expressions.and(operands)
                : Expressions.substituteColumns(((OpaqueFunction) call.getOperator()).template, operands);
    }

    static AggregateCall fromAggregateCall(org.apache.calcite.rel.core.AggregateCall call, List<Expression> columns) {
        if (call.getAggregation().getKind() == SqlKind.COUNT) {
            // Calcite leaves count(*) in an aggregation whose outputs are all unread.
            return COUNT_ROWS;
        }
        List<Expression> operands = call.getArgList().stream().map(columns::get).toList();
        return rewriteCall(
                ((OpaqueAggregate) call.getAggregation()).template,
                template -> Expressions.substituteColumns(template, operands));
    }

    private RexNode createCall(Expression expression, RelDataType type) {
        List<Integer> columns = new ArrayList<>();
        OpaqueFunction function = functions.computeIfAbsent(
                toTemplate(expression, columns), template -> new OpaqueFunction("f" + functions.size(), template));
        return REX_BUILDER.makeCall(
                type,
                function,
                columns.stream()
                        .<RexNode>map(column -> new RexInputRef(column, COLUMN_TYPE))
                        .toList());
    }

    /** Makes each use of a column an operand of its own, so that Calcite's limit on expression growth counts it. */
    private Expression toTemplate(Expression expression, List<Integer> columns) {
        hasVolatileCall |= FunctionResolver.getVolatility(expression) == Volatility.VOLATILE;
        return Expressions.remapColumns(expression, column -> {
            columns.add(column);
            return columns.size() - 1;
        });
    }

    private static AggregateCall rewriteCall(AggregateCall call, UnaryOperator<Expression> rewriter) {
        return Plans.rewriteCalls(List.of(call), rewriter).getFirst();
    }

    private static RelDataType createNullableType(SqlTypeName name) {
        RelDataTypeFactory types = REX_BUILDER.getTypeFactory();
        return types.createTypeWithNullability(types.createSqlType(name), true);
    }

    /** Calcite compares operators by name, so each template has its own. */
    private static final class OpaqueFunction extends SqlFunction {
        private final Expression template;

        OpaqueFunction(String name, Expression template) {
            super(name, SqlKind.OTHER_FUNCTION, null, null, null, SqlFunctionCategory.USER_DEFINED_FUNCTION);
            this.template = template;
        }
    }

    private static final class OpaqueAggregate extends SqlAggFunction {
        private final AggregateCall template;

        OpaqueAggregate(String name, AggregateCall template) {
            super(
                    name,
                    null,
                    SqlKind.OTHER_FUNCTION,
                    ReturnTypes.explicit(COLUMN_TYPE),
                    null,
                    null,
                    SqlFunctionCategory.USER_DEFINED_FUNCTION,
                    false,
                    false,
                    Optionality.FORBIDDEN);
            this.template = template;
        }
    }
}
