package com.sonmar.sql.binder;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.memory.Cancellation;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.format.CopyOptions;
import com.sonmar.sql.algebra.RelationFactory;
import com.sonmar.sql.statement.DataStatement;
import com.sonmar.sql.statement.SessionValue;
import com.sonmar.sql.statement.TableLookup;
import com.sonmar.sql.syntax.ExpressionNode.Literal;
import com.sonmar.sql.syntax.FromItem.TableReference;
import com.sonmar.sql.syntax.StatementNode;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The state that all binders of one statement share. */
final class BindContext {
    private static final int MAX_DEPTH = 300;
    private static final int MAX_COPIED_NODE_COUNT = 4_000_000;

    private final NamedRelations namedRelations;
    private final ParameterTable parameters;
    private final boolean hasShape;
    private final HintedUnions hintedUnions;
    private final Coercions coercions;
    private final SqlFunctions sqlFunctions = new SqlFunctions(this);
    private final Placeholders placeholders = new Placeholders();

    private final CallSites callSites = new CallSites();
    private final RelationFactory relations = new RelationFactory();
    private final boolean createsTable;
    private int idCount;
    private int depth;
    private int copiedNodeCount;

    BindContext(DataStatement statement, TableLookup tables, List<DataType> parameterTypes) {
        this(statement, tables, parameterTypes, null);
    }

    /** With a {@code literalTimeZone}, literals are bound as constants, since their values depend on it. */
    BindContext(
            DataStatement statement,
            TableLookup tables,
            List<DataType> parameterTypes,
            @Nullable String literalTimeZone) {
        namedRelations = new NamedRelations(tables);
        parameters = new ParameterTable(parameterTypes, statement.parameterCount());
        createsTable = statement.syntax() instanceof StatementNode.CreateTableAsNode
                || (statement.syntax() instanceof StatementNode.CopyToNode copy
                        && CopyOptionsBinder.bind(copy.options()).format() == CopyOptions.Format.PARQUET);
        hasShape = statement.shape() != null && literalTimeZone == null;

        hintedUnions = new HintedUnions(statement.impliedHintRanges(), namedRelations);
        coercions = new Coercions(parameters, sqlFunctions, namedRelations);
        coercions.replaceLiteralTimeZone(literalTimeZone);
    }

    NamedRelations getNamedRelations() {
        return namedRelations;
    }

    HintedUnions getHintedUnions() {
        return hintedUnions;
    }

    /** Returns whether the statement is a CREATE TABLE AS, or a COPY TO that writes a Parquet file. */
    boolean createsTable() {
        return createsTable;
    }

    /** Returns the parameter for a {@code value} that the text being bound reads from its session. */
    Expression bindSessionValue(SessionValue value, DataType type) {
        getNamedRelations().checkSessionAccess();
        return getParameters().addSessionValue(value, type);
    }

    ParameterTable getParameters() {
        return parameters;
    }

    SqlFunctions getSqlFunctions() {
        return sqlFunctions;
    }

    Expression bindParameter(int index) {
        return Objects.requireNonNullElseGet(sqlFunctions.findArgument(index), () -> parameters.getParameter(index));
    }

    Coercions getCoercions() {
        return coercions;
    }

    Placeholders getPlaceholders() {
        return placeholders;
    }

    /** Without a shape nothing fills the slots, which the literals of a WITH clause before INSERT still have. */
    Expression bindLiteral(Literal literal) {
        namedRelations.recordUse(uses -> uses.literalOffsets().put(literal.value(), literal.offset()));
        return hasShape ? LiteralSlots.toExpression(literal) : new Expression.Constant(literal.value());
    }

    /** Numbers the outer references and the recursive queries. */
    int allocateId() {
        return idCount++;
    }

    CallSites getCallSites() {
        return callSites;
    }

    RelationFactory getRelations() {
        return relations;
    }

    TableDefinition getTable(TableReference reference) {
        return namedRelations.getTable(reference);
    }

    /** Bounds the depth of trees that the parser builds in a loop, such as {@code a + b + ...}. */
    void enterNesting() {
        Cancellation.checkInterrupted();
        if (++depth > MAX_DEPTH) {
            throw SqlState.STATEMENT_TOO_COMPLEX.toException("statement is nested more than %d levels deep", MAX_DEPTH);
        }
    }

    void leaveNesting() {
        depth--;
    }

    /** Accounts for another use of {@code operand}. Nested BETWEEN or CASE would otherwise grow exponentially. */
    Expression copyOperand(Expression operand) {
        if (Expressions.anyMatch(operand, _ -> ++copiedNodeCount > MAX_COPIED_NODE_COUNT)) {
            throw SqlState.STATEMENT_TOO_COMPLEX.toException(
                    "statement expands to more than %d expression nodes", MAX_COPIED_NODE_COUNT);
        }
        return operand;
    }
}
