package com.sonmar.sql.parser;

import com.google.common.primitives.Ints;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.TypeKind;
import com.sonmar.functions.format.TypeOids;
import com.sonmar.sql.syntax.ExpressionNode;
import com.sonmar.sql.syntax.Identifier;
import com.sonmar.sql.syntax.SqlException;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.UnaryOperator;

/** Parses type names. */
final class TypeParser {
    private static final int MAX_NUMERIC_PRECISION = 1000;
    private static final int MAX_VARCHAR_LENGTH = 10_485_760;

    private static final int MICROSECOND_PRECISION = 6;
    private static final int REAL_PRECISION_BITS = 24;
    private static final int DOUBLE_PRECISION_BITS = 53;
    static final Set<String> INTERVAL_FIELDS = Set.of("year", "month", "day", "hour", "minute", "second");
    private static final Set<String> MULTIWORD_STARTS =
            Keywords.toSet("double character char time timestamp timestamptz numeric decimal dec varchar float");
    private static final Set<String> CONTINUATIONS = Set.of("precision", "varying", "with", "without");
    private static final Set<String> UNSUPPORTED_TYPES = Keywords.toSet("""
            bigserial bit box bpchar char character cid cidr circle daterange inet int4range int8range
            jsonpath line lseg macaddr macaddr8 money national nchar numrange path pg_lsn point
            polygon record regconfig regoper regproc regprocedure serial serial2
            serial4 serial8 smallserial tid timetz tsquery tsrange tstzrange tsvector varbit xid xml""");

    private final TokenStream tokens;

    TypeParser(TokenStream tokens) {
        this.tokens = tokens;
    }

    /** Returns whether the cursor is at a type name that a string follows, as in {@code timestamp '2024-01-01'}. */
    boolean isAtTypedLiteral() {
        int start = tokens.isAt("pg_catalog") && tokens.peek(1).matches(".") ? 2 : 0;
        int distance = start + 1;
        if (tokens.peek(start).isKeywordIn(MULTIWORD_STARTS)) {
            while (tokens.peek(distance).isKeywordIn(CONTINUATIONS)
                    || tokens.peek(distance).matches("time")
                    || tokens.peek(distance).matches("zone")
                    || (tokens.peek(distance).matches("(") && distance <= start + 2)) {
                int scaleLength = !tokens.peek(distance + 2).matches(",")
                        ? 0
                        : tokens.peek(distance + 3).matches("-") ? 3 : 2;
                distance += tokens.peek(distance).matches("(") ? 3 + scaleLength : 1;
            }
        }
        return tokens.peek(distance).kind() == Token.Kind.STRING;
    }

    /** Parses the type of a cast. Only here may a timestamp have a lower precision, to which the value is rounded. */
    ExpressionNode parseCast(int offset, ExpressionNode operand) {
        boolean isZoned = tokens.isAt("timestamptz");
        if (!(isZoned || tokens.isAt("timestamp")) || !tokens.peek(1).matches("(")) {
            return new ExpressionNode.TypeCast(offset, operand, parseType());
        }
        tokens.next();
        UnaryOperator<ExpressionNode> rounding = parseSecondsRounding();
        return rounding.apply(new ExpressionNode.TypeCast(
                offset, operand, isZoned || parseHasTimeZone() ? DataType.TIMESTAMPTZ : DataType.TIMESTAMP));
    }

    /** Parses a precision in parentheses, and returns the rounding of a timestamp to it. */
    UnaryOperator<ExpressionNode> parseSecondsRounding() {
        int precision = parseSingleModifier("seconds precision", 0, Integer.MAX_VALUE);
        return value -> ExpressionNode.FunctionCall.of(
                value.offset(),
                ExpressionNode.ROUNDING_FUNCTION,
                List.of(value, OperandParser.createInteger(value.offset(), precision)));
    }

    DataType parseType() {
        DataType type = parseScalarType();
        if (type.kind() == TypeKind.INTERVAL && tokens.peek().isKeywordIn(INTERVAL_FIELDS)) {
            throw tokens.createUnsupportedError("an interval type with fields");
        }
        boolean isArray = tokens.accept("array");
        while (tokens.accept("[")) {
            if (!tokens.isAt("]")) {
                tokens.expectKind(Token.Kind.NUMBER);
            }
            tokens.expect("]");
            isArray = true;
        }
        return isArray ? DataType.ofArray(type) : type;
    }

    DataType parseScalarType() {
        tokens.acceptSequence("pg_catalog", ".");
        if (tokens.acceptSequence("double", "precision")) {
            return DataType.DOUBLE;
        }
        if (tokens.acceptSequence("character", "varying") || tokens.acceptSequence("char", "varying")) {
            return parseVarcharModifier();
        }
        if (tokens.peek().kind() == Token.Kind.QUOTED_IDENTIFIER
                && tokens.peek().text().equals("char")) {
            tokens.next();
            return TypeOids.CHAR;
        }
        Identifier name = tokens.parseIdentifier();
        return switch (name.name()) {
            case "boolean", "bool" -> DataType.BOOLEAN;
            case "smallint", "int2" -> DataType.SMALLINT;
            case "integer", "int", "int4" -> DataType.INTEGER;
            case "bigint", "int8" -> DataType.BIGINT;
            case "real", "float4" -> DataType.REAL;
            case "float8" -> DataType.DOUBLE;
            case "float" -> parseFloatModifier();
            case "numeric", "decimal", "dec" -> parseNumericModifiers();
            case "text" -> DataType.TEXT;
            case "varchar" -> parseVarcharModifier();
            case "date" -> DataType.DATE;
            case "time" -> {
                if (parseHasTimeZone()) {
                    throw SqlException.forUnsupported(name.offset(), "type time with time zone");
                }
                yield DataType.TIME;
            }
            case "timestamp" -> parseHasTimeZone() ? DataType.TIMESTAMPTZ : DataType.TIMESTAMP;
            case "timestamptz" -> skipSecondsPrecision(DataType.TIMESTAMPTZ);
            case "interval" -> skipSecondsPrecision(DataType.INTERVAL);
            case "uuid" -> DataType.UUID;
            case "bytea" -> DataType.BYTEA;
            case "jsonb" -> DataType.JSONB;
            case "json", "oid", "regclass", "regnamespace", "regrole", "regtype" ->
                DataType.of(TypeKind.valueOf(name.name().toUpperCase(Locale.ROOT)));
            case "int2vector" -> DataType.ofCatalogVector(DataType.SMALLINT);
            case "oidvector" -> DataType.ofCatalogVector(DataType.OID);
            case "name" -> TypeOids.NAME;
            default ->
                throw UNSUPPORTED_TYPES.contains(name.name())
                        ? SqlException.forUnsupported(name.offset(), "type " + name.name())
                        : new SqlException(
                                SqlState.UNDEFINED_OBJECT, name.offset(), "type \"%s\" does not exist", name.name());
        };
    }

    private boolean parseHasTimeZone() {
        skipSecondsPrecision(DataType.TIMESTAMP);
        return !tokens.acceptSequence("without", "time", "zone") && tokens.acceptSequence("with", "time", "zone");
    }

    private DataType skipSecondsPrecision(DataType type) {
        int offset = tokens.getOffset();
        if (tokens.isAt("(")
                && parseSingleModifier("seconds precision", 0, Integer.MAX_VALUE) < MICROSECOND_PRECISION) {
            throw SqlException.forUnsupported(offset, "a seconds precision below 6");
        }
        return type;
    }

    private DataType parseFloatModifier() {
        return tokens.isAt("(")
                        && parseSingleModifier("precision for type float", 1, DOUBLE_PRECISION_BITS)
                                <= REAL_PRECISION_BITS
                ? DataType.REAL
                : DataType.DOUBLE;
    }

    private DataType parseVarcharModifier() {
        return tokens.isAt("(")
                ? DataType.ofVarchar(parseSingleModifier("length for type varchar", 1, MAX_VARCHAR_LENGTH))
                : DataType.VARCHAR;
    }

    private DataType parseNumericModifiers() {
        int offset = tokens.getOffset();
        if (!tokens.accept("(")) {
            return DataType.NUMERIC;
        }
        int precision = parseModifier("NUMERIC precision", 1, MAX_NUMERIC_PRECISION);
        int scale =
                tokens.accept(",") ? parseModifier("NUMERIC scale", -MAX_NUMERIC_PRECISION, MAX_NUMERIC_PRECISION) : 0;
        tokens.expect(")");
        if (scale < 0 || scale > precision) {
            throw SqlException.forUnsupported(offset, "a numeric scale outside 0 to the precision");
        }
        return DataType.ofNumeric(precision, scale);
    }

    private int parseSingleModifier(String description, int min, int max) {
        tokens.expect("(");
        int modifier = parseModifier(description, min, max);
        tokens.expect(")");
        return modifier;
    }

    private int parseModifier(String description, int min, int max) {
        int offset = tokens.getOffset();
        String text = tokens.peek().kind() == Token.Kind.STRING
                ? tokens.next().text().strip()
                : (tokens.accept("-") ? "-" : "")
                        + tokens.expectKind(Token.Kind.NUMBER).text();
        if (Ints.tryParse(text) instanceof Integer value && value >= min && value <= max) {
            return value;
        }
        throw new SqlException(
                SqlState.INVALID_PARAMETER_VALUE,
                offset,
                "%s %s must be between %d and %d",
                description,
                text,
                min,
                max);
    }
}
