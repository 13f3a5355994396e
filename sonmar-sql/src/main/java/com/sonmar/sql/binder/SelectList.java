package com.sonmar.sql.binder;

import static com.google.common.base.Preconditions.checkArgument;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.TypeKind;
import com.sonmar.functions.expression.Expression;
import com.sonmar.sql.syntax.ExpressionNode;
import com.sonmar.sql.syntax.ExpressionNode.ColumnName;
import com.sonmar.sql.syntax.ExpressionNode.Literal;
import com.sonmar.sql.syntax.QueryBody;
import com.sonmar.sql.syntax.SqlException;
import java.util.List;

/** The output columns of a query, which GROUP BY and ORDER BY may refer to by label or position. */
record SelectList(List<String> names, List<Expression> expressions) {
    static final int NOT_FOUND = -1;

    /** Appends the columns of {@code item}, whose names are those of {@code scope}. */
    void addItem(QueryBody.SelectItem item, ExpressionBinder binder, Scope scope, Placeholders placeholders) {
        if (item.expression() instanceof ExpressionNode.Star star) {
            for (Scope.Field field : scope.expandStar(star)) {
                names.add(field.name());
                expressions.add(field.value());
            }
        } else {
            Expression expression = binder.bind(item.expression());
            names.add(
                    item.alias() != null
                            ? item.alias()
                            : ColumnLabels.getLabel(item.expression(), expression, placeholders));
            expressions.add(expression);
        }
        QueryBinder.checkColumnCount(names.size());
    }

    /** Returns the index of the column that a bare name or an integer refers to; {@link #NOT_FOUND} for other nodes. */
    int findIndex(String clause, ExpressionNode node) {
        if (node instanceof ExpressionNode.Collation collation) {
            return findIndex(clause, collation.operand());
        }
        if (node instanceof Literal literal) {
            checkArgument(
                    literal.slot() == Literal.NO_SLOT,
                    "the %s position %s is not in the plan's key",
                    clause,
                    literal.value());
            if (literal.value().type().kind() != TypeKind.INTEGER
                    || !(literal.value().object() instanceof Long position)) {
                throw new SqlException(SqlState.SYNTAX_ERROR, node.offset(), "non-integer constant in %s", clause);
            }
            if (position < 1 || position > names.size()) {
                throw new SqlException(
                        SqlState.INVALID_COLUMN_REFERENCE,
                        node.offset(),
                        "%s position %d is not in select list",
                        clause,
                        position);
            }
            return position.intValue() - 1;
        }
        if (!(node instanceof ColumnName column) || column.qualifier() != null) {
            return NOT_FOUND;
        }
        int found = names.indexOf(column.name());
        for (int index = found + 1; found != NOT_FOUND && index < names.size(); index++) {
            if (names.get(index).equals(column.name())
                    && !expressions.get(index).equals(expressions.get(found))) {
                throw new SqlException(
                        SqlState.AMBIGUOUS_COLUMN, node.offset(), "%s \"%s\" is ambiguous", clause, column.name());
            }
        }
        return found;
    }
}
