package com.sonmar.sql.parser;

import com.sonmar.common.type.DataType;
import com.sonmar.common.type.TypeKind;
import com.sonmar.common.type.Value;
import com.sonmar.sql.syntax.Alias;
import com.sonmar.sql.syntax.ExpressionNode;
import com.sonmar.sql.syntax.ExpressionNode.FunctionCall;
import com.sonmar.sql.syntax.FromItem;
import com.sonmar.sql.syntax.QueryBody;
import com.sonmar.sql.syntax.QueryBody.SelectItem;
import com.sonmar.sql.syntax.QueryNode;
import com.sonmar.sql.syntax.SqlException;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Parses the column definitions after {@code jsonb_to_record} or a relative, and expresses the call as a subquery. */
record JsonRecordParser(TokenStream tokens, FunctionCall call) {
    static final Set<String> FUNCTION_NAMES =
            Set.of("json_to_record", "json_to_recordset", "jsonb_to_record", "jsonb_to_recordset");

    private static final String OBJECT_NAME = "json object";

    FromItem parseDefinitions() {
        tokens.refuse("with", call.name() + " WITH ORDINALITY");
        int offset = call.offset();
        String name = tokens.accept("as") && tokens.isAt("(")
                ? call.name()
                : tokens.parseIdentifier().name();
        List<SelectItem> items = tokens.parseParenthesizedList(this::parseColumn);
        String typeName = call.name().substring(0, call.name().indexOf('_'));
        FunctionCall objects = FunctionCall.of(
                offset, call.name().endsWith("set") ? typeName + "_array_elements" : typeName, call.arguments());
        FromItem source = new FromItem.FunctionTable(objects, false, new Alias(offset, OBJECT_NAME, List.of()));
        return new FromItem.DerivedTable(
                QueryNode.of(
                        new QueryBody.Select(false, List.of(), items, List.of(source), null, null, null, Map.of())),
                new Alias(offset, name, List.of()),
                true);
    }

    private SelectItem parseColumn() {
        int offset = tokens.getOffset();
        String name = tokens.parseIdentifier().name();
        DataType type = new TypeParser(tokens).parseType();
        if (type.kind() == TypeKind.ARRAY || (type.kind() == TypeKind.VARCHAR && type.precision() > 0)) {
            throw SqlException.forUnsupported(offset, "a column of type " + type + " in " + call.name());
        }
        List<ExpressionNode> arguments = List.of(
                new ExpressionNode.ColumnName(offset, null, OBJECT_NAME),
                new ExpressionNode.Literal(offset, Value.ofText(name), ExpressionNode.Literal.NO_SLOT));
        boolean isJson = type.kind() == TypeKind.JSON || type.kind() == TypeKind.JSONB;
        return new SelectItem(
                new ExpressionNode.TypeCast(
                        offset,
                        FunctionCall.of(offset, isJson ? "json_record.member" : "json_record.text", arguments),
                        type),
                name);
    }
}
