package com.sonmar.sql.binder;

import com.google.common.collect.Streams;
import com.sonmar.common.schema.RelationName;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.sql.syntax.ExpressionNode;
import com.sonmar.sql.syntax.ExpressionNode.ColumnName;
import com.sonmar.sql.syntax.ExpressionNode.FunctionCall;
import com.sonmar.sql.syntax.ExpressionNode.Literal;
import com.sonmar.sql.syntax.ExpressionNode.Operation;
import com.sonmar.sql.syntax.ExpressionNode.TypeCast;
import com.sonmar.sql.syntax.SqlException;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Expresses the aggregates of {@code json}, and the conversion of a table's row to JSON, with other functions. */
final class JsonCalls {
    private static final Set<String> ROW_FUNCTIONS =
            Set.of("row_to_json", "to_json", "to_jsonb", "json_agg", "jsonb_agg");

    private final FunctionCall call;

    private JsonCalls(FunctionCall call) {
        this.call = call;
    }

    /** Returns the equivalent of {@code call}, or null if it needs none. */
    static @Nullable ExpressionNode rewriteCall(FunctionCall call, Scope scope) {
        return call.name().contains("json") ? new JsonCalls(call).findEquivalent(scope) : null;
    }

    private @Nullable ExpressionNode findEquivalent(Scope scope) {
        List<ExpressionNode> arguments = call.arguments();
        if (call.name().equals("json_object_agg") && arguments.size() == 2) {
            ExpressionNode object = toText(createCall("json_build_object", arguments.getFirst(), arguments.getLast()));
            return joinTexts("{ ", createCall("substring", object, createText("^.(.*).$")), ", ", " }");
        }
        if (arguments.size() != 1 || !ROW_FUNCTIONS.contains(call.name())) {
            return null;
        }
        ExpressionNode row = findRow(arguments.getFirst(), scope);
        if (!call.name().equals("json_agg")) {
            return row == null ? null : copyCall(call.name(), List.of(row));
        }
        ExpressionNode json = createCall("to_json", Objects.requireNonNullElse(row, arguments.getFirst()));
        return joinTexts(
                "[", createCall("coalesce", toText(json), createText("null")), row == null ? ", " : ", \n ", "]");
    }

    private @Nullable ExpressionNode findRow(ExpressionNode argument, Scope scope) {
        RelationName tableName = switch (argument) {
            case ColumnName name
            when name.qualifier() == null && scope.findField(name) == null -> new RelationName(null, name.name());
            case ExpressionNode.Star star -> star.qualifier();
            default -> null;
        };
        if (tableName == null || !(scope.findTable(tableName) instanceof Scope.Table table)) {
            return null;
        }
        return createCall(
                "json row",
                Streams.zip(
                                table.rowNames().stream(),
                                table.fields().stream().filter(Scope.Field::isPartOfRow),
                                (name, field) -> List.of(
                                        createText(name), new ColumnName(argument.offset(), tableName, field.name())))
                        .flatMap(List::stream)
                        .toArray(ExpressionNode[]::new));
    }

    private ExpressionNode joinTexts(String prefix, ExpressionNode item, String delimiter, String suffix) {
        if (call.distinct()) {
            throw SqlException.forUnsupported(call.offset(), call.name() + " with DISTINCT");
        }
        ExpressionNode items = copyCall("string_agg", List.of(item, createText(delimiter)));
        return new TypeCast(
                call.offset(),
                concatenateTexts(concatenateTexts(createText(prefix), items), createText(suffix)),
                DataType.JSON);
    }

    private ExpressionNode copyCall(String name, List<ExpressionNode> arguments) {
        return new FunctionCall(
                call.offset(),
                name,
                arguments,
                call.distinct(),
                call.star(),
                call.filter(),
                call.orderBy(),
                call.withinGroup(),
                call.window());
    }

    private ExpressionNode createCall(String name, ExpressionNode... arguments) {
        return FunctionCall.of(call.offset(), name, List.of(arguments));
    }

    private ExpressionNode concatenateTexts(ExpressionNode left, ExpressionNode right) {
        return new Operation(call.offset(), "||", List.of(left, right));
    }

    private ExpressionNode toText(ExpressionNode value) {
        return new TypeCast(call.offset(), value, DataType.TEXT);
    }

    private ExpressionNode createText(String text) {
        return new Literal(call.offset(), Value.ofText(text), Literal.NO_SLOT);
    }
}
