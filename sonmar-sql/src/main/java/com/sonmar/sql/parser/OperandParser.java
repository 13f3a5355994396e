package com.sonmar.sql.parser;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.RelationName;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.TypeKind;
import com.sonmar.common.type.Value;
import com.sonmar.functions.numeric.Numerics;
import com.sonmar.functions.resolve.TypeCoercion;
import com.sonmar.sql.parser.ExpressionParser.Precedence;
import com.sonmar.sql.parser.Token.Kind;
import com.sonmar.sql.syntax.ExpressionNode;
import com.sonmar.sql.syntax.ExpressionNode.ArrayConstructor;
import com.sonmar.sql.syntax.ExpressionNode.CaseExpression;
import com.sonmar.sql.syntax.ExpressionNode.ColumnName;
import com.sonmar.sql.syntax.ExpressionNode.DefaultValue;
import com.sonmar.sql.syntax.ExpressionNode.Exists;
import com.sonmar.sql.syntax.ExpressionNode.FunctionCall;
import com.sonmar.sql.syntax.ExpressionNode.Literal;
import com.sonmar.sql.syntax.ExpressionNode.Operation;
import com.sonmar.sql.syntax.ExpressionNode.ParameterMarker;
import com.sonmar.sql.syntax.ExpressionNode.RowConstructor;
import com.sonmar.sql.syntax.ExpressionNode.ScalarSubquery;
import com.sonmar.sql.syntax.ExpressionNode.Star;
import com.sonmar.sql.syntax.ExpressionNode.Subscript;
import com.sonmar.sql.syntax.ExpressionNode.TypeCast;
import com.sonmar.sql.syntax.QueryNode;
import com.sonmar.sql.syntax.SqlException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses the operands of operators: literals, names, calls and special syntax, with their casts and subscripts. */
final class OperandParser {
    private static final int MAX_PARAMETER_NUMBER = 65_535;
    private static final List<String> INTERVAL_PARAMETERS =
            List.of("years", "months", "weeks", "days", "hours", "mins", "secs");

    private static final Pattern INTEGER = Pattern.compile("\\s*[-+]?\\d+\\s*");

    private final TokenStream tokens;
    private final ShapeBuilder shape;
    private final ExpressionParser expressions;
    private final QueryParser queries;
    private final TypeParser types;

    OperandParser(TokenStream tokens, ShapeBuilder shape, ExpressionParser expressions, QueryParser queries) {
        this.tokens = tokens;
        this.shape = shape;
        this.expressions = expressions;
        this.queries = queries;
        types = new TypeParser(tokens);
    }

    /** The sign is a part of the literal, so that -2147483648 is an integer, unless a cast binds the number first. */
    boolean isAtNegativeNumber() {
        return tokens.isAt("-")
                && tokens.peek(1).kind() == Kind.NUMBER
                && !tokens.peek(2).matches("::");
    }

    /** A negated number is a literal even in parentheses, which decides its type and makes it an ordinal. */
    ExpressionNode applyPrefixOperator(Token operator, ExpressionNode operand) {
        if (operator.matches("-")
                && operand instanceof Literal literal
                && findInteger(literal.value()) instanceof BigInteger number) {
            shape.pinLiteral(literal);
            return new Literal(
                    literal.offset(),
                    TypeCoercion.parseNumberLiteral(number.negate().toString()),
                    Literal.NO_SLOT);
        }
        return new Operation(operator.start(), operator.text(), List.of(operand));
    }

    private static @Nullable BigInteger findInteger(Value value) {
        return switch (value.object()) {
            case Long number when Numerics.isInteger(value.type().kind()) -> BigInteger.valueOf(number);
            // This is the only numeric whose negation is a bigint.
            case BigDecimal number
            when number.negate().equals(BigDecimal.valueOf(Long.MIN_VALUE)) -> number.toBigInteger();
            case null, default -> null;
        };
    }

    ExpressionNode parseOperand() {
        return parseSuffixes(parsePrimary());
    }

    /** Parses the casts and subscripts after {@code primary}. */
    ExpressionNode parseSuffixes(ExpressionNode primary) {
        ExpressionNode operand = primary;
        while (true) {
            int offset = tokens.getOffset();
            if (tokens.acceptSequence("::", "regproc") || tokens.acceptSequence("::", "pg_catalog", ".", "regproc")) {
                // The catalogs hold a function as its unqualified name.
                operand = FunctionCall.of(offset, "regproc", List.of(operand));
            } else if (tokens.peek(1).matches("char")
                    && isVisibleCharacter(operand)
                    && !tokens.peek(2).matches("(")
                    && !tokens.peek(2).matches("varying")
                    && tokens.acceptSequence("::", "char")) {
                operand = shape.pinLiteral(operand);
                // Only padding would tell char(1) from varchar(1).
                operand = new TypeCast(offset, operand, DataType.ofVarchar(1));
            } else if (tokens.accept("::")) {
                operand = types.parseCast(offset, operand);
            } else if (tokens.accept("[")) {
                operand = parseSubscript(offset, operand);
                tokens.expect("]");
            } else if (tokens.isAt(".")
                    && (tokens.peek(1).matches("x") || tokens.peek(1).matches("n"))) {
                tokens.next();
                operand = FunctionCall.of(offset, "expanded_element." + tokens.parseLabel(), List.of(operand));
            } else {
                tokens.refuse(".", "field selection");
                return operand;
            }
        }
    }

    private ExpressionNode parseSubscript(int offset, ExpressionNode operand) {
        ExpressionNode first = tokens.isAt(":") ? createInteger(offset, 1) : expressions.parseExpression();
        if (!tokens.accept(":")) {
            return new Subscript(offset, operand, first);
        }
        ExpressionNode last =
                tokens.isAt("]") ? createInteger(offset, Integer.MAX_VALUE) : expressions.parseExpression();
        if (tokens.peek(1).matches("[")) {
            throw tokens.createUnsupportedError("a multidimensional subscript");
        }
        return FunctionCall.of(
                offset,
                ExpressionNode.SLICE_FUNCTION,
                List.of(
                        operand,
                        new TypeCast(offset, first, DataType.INTEGER),
                        new TypeCast(offset, last, DataType.INTEGER)));
    }

    static ExpressionNode createInteger(int offset, long value) {
        return new Literal(offset, new Value(DataType.INTEGER, value), Literal.NO_SLOT);
    }

    private ExpressionNode parsePrimary() {
        Token token = tokens.peek();
        return switch (token.kind()) {
            case NUMBER, OPERATOR -> {
                boolean negative = tokens.accept("-");
                Token number = tokens.expectKind(Kind.NUMBER);
                String text = negative ? "-" + number.text() : number.text();
                yield shape.addLiteral(number.start(), TypeCoercion.parseNumberLiteral(text));
            }
            case STRING ->
                shape.addLiteral(token.start(), toUntypedValue(tokens.next().text()));
            case PARAMETER -> parseParameter();
            case WORD -> parseKeywordOrName();
            case QUOTED_IDENTIFIER -> parseName();
            case PUNCTUATION, END -> parseParentheses();
        };
    }

    private ExpressionNode parseParameter() {
        Token token = tokens.next();
        if (!(TypeCoercion.parseNumberLiteral(token.text()).object() instanceof Long number)
                || number < 1
                || number > MAX_PARAMETER_NUMBER) {
            throw new SqlException(
                    SqlState.UNDEFINED_PARAMETER, token.start(), "there is no parameter $%s", token.text());
        }
        shape.addParameter(number.intValue());
        return new ParameterMarker(token.start(), number.intValue());
    }

    private ExpressionNode parseParentheses() {
        int offset = tokens.getOffset();
        if (tokens.isAtParenthesizedQuery()) {
            return new ScalarSubquery(offset, queries.parseParenthesizedQuery());
        }
        List<ExpressionNode> fields = tokens.parseParenthesizedList(expressions::parseExpression);
        return fields.size() == 1 ? fields.getFirst() : new RowConstructor(offset, fields);
    }

    private ExpressionNode parseKeywordOrName() {
        int offset = tokens.getOffset();
        String word = tokens.peek().text();
        boolean isCall = tokens.peek(1).matches("(");
        switch (word) {
            case "null", "true", "false" -> {
                tokens.next();
                Value value =
                        word.equals("null") ? Value.ofNull(DataType.UNKNOWN) : Value.ofBoolean(word.equals("true"));
                return new Literal(offset, value, Literal.NO_SLOT);
            }
            case "default" -> {
                return new DefaultValue(tokens.next().start());
            }
            case "case" -> {
                return parseCase();
            }
            case "array" -> {
                return parseArray();
            }
            case String _
            when Keywords.VALUE_FUNCTIONS.contains(word) -> {
                tokens.next();
                if (word.equals("current_schema")) {
                    tokens.acceptSequence("(", ")");
                }
                if (word.endsWith("timestamp") && tokens.isAt("(")) {
                    return types.parseSecondsRounding().apply(FunctionCall.of(offset, word, List.of()));
                }
                tokens.refuse("(", word + " with a precision");
                return FunctionCall.of(offset, word, List.of());
            }
            case "exists" -> {
                return isCall ? new Exists(tokens.next().start(), queries.parseParenthesizedQuery()) : parseName();
            }
            case "cast", "extract", "position", "substring", "trim", "overlay", "row" -> {
                return isCall ? parseSpecialCall() : parseName();
            }
            default -> {
                return parseName();
            }
        }
    }

    private ExpressionNode parseCase() {
        int offset = tokens.next().start();
        ExpressionNode operand = tokens.isAt("when") ? null : expressions.parseExpression();
        List<ExpressionNode> conditions = new ArrayList<>();
        List<ExpressionNode> results = new ArrayList<>();
        do {
            tokens.expect("when");
            conditions.add(expressions.parseExpression());
            tokens.expect("then");
            results.add(expressions.parseExpression());
        } while (tokens.isAt("when"));
        ExpressionNode otherwise = expressions.parseOptionalClause("else");
        tokens.expect("end");
        return new CaseExpression(offset, operand, conditions, results, otherwise);
    }

    private ExpressionNode parseArray() {
        int offset = tokens.next().start();
        if (tokens.isAt("(")) {
            return new ExpressionNode.ArraySubquery(offset, queries.parseParenthesizedQuery());
        }
        tokens.expect("[");
        tokens.refuse("[", "a multidimensional array");
        List<ExpressionNode> elements = tokens.isAt("]") ? List.of() : expressions.parseExpressionList();
        tokens.expect("]");
        return new ArrayConstructor(offset, elements);
    }

    private ExpressionNode parseSpecialCall() {
        Token name = tokens.next();
        int offset = name.start();
        tokens.expect("(");
        ExpressionNode call = switch (name.text()) {
            case "cast" -> {
                ExpressionNode operand = expressions.parseExpression();
                tokens.expect("as");
                yield types.parseCast(offset, operand);
            }
            case "extract" -> {
                String field =
                        tokens.peek().kind() == Kind.STRING ? tokens.next().text() : tokens.parseLabel();
                tokens.expect("from");
                Literal fieldLiteral = new Literal(offset, Value.ofText(field), Literal.NO_SLOT);
                yield FunctionCall.of(offset, "extract", List.of(fieldLiteral, expressions.parseExpression()));
            }
            case "position" -> {
                ExpressionNode substring = expressions.parseAbove(Precedence.PATTERN);
                tokens.expect("in");
                yield FunctionCall.of(offset, "position", List.of(expressions.parseExpression(), substring));
            }
            case "trim" -> parseTrimArguments(offset);
            case "row" -> new RowConstructor(offset, tokens.isAt(")") ? List.of() : expressions.parseExpressionList());
            default -> FunctionCall.of(offset, name.text(), parseStringRangeArguments(offset));
        };
        tokens.expect(")");
        return call;
    }

    /** Parses the arguments of {@code substring} and {@code overlay}: {@code text [PLACING x] [FROM a] [FOR b]}. */
    private List<ExpressionNode> parseStringRangeArguments(int offset) {
        List<ExpressionNode> arguments = expressions.parseExpressionList();
        if (arguments.size() > 1) {
            return arguments;
        }
        if (tokens.accept("placing")) {
            arguments.add(expressions.parseExpression());
        }
        ExpressionNode start = expressions.parseOptionalClause("from");
        ExpressionNode length = expressions.parseOptionalClause("for");
        if (start == null && length != null) {
            start = tokens.accept("from") ? expressions.parseExpression() : createInteger(offset, 1);
        }
        if (start != null) {
            arguments.add(start);
        }
        if (length != null) {
            arguments.add(length);
        }
        return arguments;
    }

    private ExpressionNode parseTrimArguments(int offset) {
        String function = tokens.accept("leading") ? "ltrim" : tokens.accept("trailing") ? "rtrim" : "btrim";
        if (function.equals("btrim")) {
            tokens.accept("both");
        }
        tokens.accept("from");
        List<ExpressionNode> arguments = expressions.parseExpressionList();
        if (arguments.size() == 1 && tokens.accept("from")) {
            arguments.addAll(0, expressions.parseExpressionList());
        }
        return FunctionCall.of(offset, function, arguments);
    }

    /** Parses a typed literal, a column name, {@code qualifier.*} or a function call. */
    private ExpressionNode parseName() {
        Token first = tokens.peek();
        int offset = first.start();
        if (!first.isIdentifier()
                && !(first.isKeywordIn(Keywords.FUNCTION_NAMES)
                        && tokens.peek(1).matches("("))) {
            throw tokens.createSyntaxError();
        }
        if (types.isAtTypedLiteral()) {
            return parseTypedLiteral();
        }
        List<String> parts = new ArrayList<>(List.of(tokens.next().text()));
        while (tokens.accept(".")) {
            if (tokens.accept("*")) {
                return new Star(offset, getTableQualifier(parts, offset));
            }
            parts.add(tokens.parseLabel());
        }
        if (tokens.isAt("(")) {
            if (parts.size() == 2 && parts.getFirst().equals("pg_catalog")) {
                parts.removeFirst();
            }
            return parseCall(offset, String.join(".", parts));
        }
        String column = parts.removeLast();
        return new ColumnName(offset, parts.isEmpty() ? null : getTableQualifier(parts, offset), column);
    }

    private static RelationName getTableQualifier(List<String> parts, int offset) {
        return QueryParser.toTableReference(parts, offset).toRelationName();
    }

    private ExpressionNode parseTypedLiteral() {
        int offset = tokens.getOffset();
        DataType type = types.parseScalarType();
        Token string = tokens.expectKind(Kind.STRING);
        String text = string.text();
        if (type.kind() == TypeKind.INTERVAL && tokens.peek().isKeywordIn(TypeParser.INTERVAL_FIELDS)) {
            String field = tokens.next().text();
            if (!INTEGER.matcher(text).matches() || tokens.isAt("to") || tokens.isAt("(")) {
                throw SqlException.forUnsupported(offset, "an interval field other than one unit after an integer");
            }
            text += " " + field;
        }
        return new TypeCast(offset, shape.addLiteral(string.start(), toUntypedValue(text)), type);
    }

    private ExpressionNode parseCall(int offset, String name) {
        // A name with a space denotes an internal function, which trusts its arguments.
        if (name.contains(" ")) {
            throw new SqlException(SqlState.UNDEFINED_FUNCTION, offset, "function \"%s\" does not exist", name);
        }
        tokens.expect("(");
        tokens.refuse("variadic", "VARIADIC");
        if (name.equals("make_interval") && !tokens.isAt(")")) {
            return parseIntervalFields(offset);
        }
        boolean star = tokens.accept("*");
        boolean distinct = !star && !tokens.accept("all") && tokens.accept("distinct");
        List<ExpressionNode> arguments =
                star || (!distinct && tokens.isAt(")")) ? List.of() : expressions.parseExpressionList();

        List<QueryNode.SortItem> orderBy = arguments.isEmpty() ? List.of() : queries.parseOrderBy();
        if (distinct && !orderBy.isEmpty()) {
            // A literal in ORDER BY is pinned, and has to equal its argument.
            arguments = arguments.stream().map(shape::pinLiteral).toList();
        } else if (name.equals("time_bucket") && arguments.size() == 3) {
            // The literal's text decides between a time zone and an origin.
            arguments = List.of(arguments.get(0), arguments.get(1), shape.pinLiteral(arguments.get(2)));
        }
        tokens.expect(")");
        boolean withinGroup = orderBy.isEmpty() && !distinct && tokens.acceptSequence("within", "group", "(");
        if (withinGroup) {
            orderBy = queries.parseOrderBy();
            if (orderBy.isEmpty()) {
                throw tokens.createSyntaxError();
            }
            tokens.expect(")");
        }
        ExpressionNode filter = null;
        if (tokens.acceptSequence("filter", "(", "where")) {
            filter = expressions.parseExpression();
            tokens.expect(")");
        }
        return new FunctionCall(
                offset,
                name,
                arguments,
                distinct,
                star,
                filter,
                orderBy,
                withinGroup,
                new WindowParser(tokens, queries).parseOverClause());
    }

    /** Parses the arguments of {@code make_interval}, which may be named. */
    private ExpressionNode parseIntervalFields(int offset) {
        List<ExpressionNode> fields = new ArrayList<>();
        Set<Integer> givenIndexes = new HashSet<>();
        do {
            int index = fields.size();
            if (tokens.peek(1).matches("=>")) {
                index = INTERVAL_PARAMETERS.indexOf(tokens.parseLabel());
                tokens.next();
            }
            if (index < 0 || !givenIndexes.add(index)) {
                throw new SqlException(
                        SqlState.UNDEFINED_FUNCTION,
                        offset,
                        "make_interval takes each of %s at most once",
                        INTERVAL_PARAMETERS);
            }
            while (fields.size() <= index) {
                fields.add(createInteger(offset, 0));
            }
            fields.set(index, expressions.parseExpression());
        } while (tokens.accept(","));
        tokens.expect(")");
        return FunctionCall.of(offset, "make_interval", fields);
    }

    static Value toUntypedValue(String text) {
        return new Value(DataType.UNKNOWN, ByteString.ofUtf8(text));
    }

    private static boolean isVisibleCharacter(ExpressionNode node) {
        return node instanceof Literal literal
                && String.valueOf(literal.value().object()).matches("\\S");
    }
}
