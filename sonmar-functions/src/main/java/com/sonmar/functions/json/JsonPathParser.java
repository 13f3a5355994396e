package com.sonmar.functions.json;

import com.google.common.collect.Comparators;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.Value;
import com.sonmar.functions.format.Jsonb;
import com.sonmar.functions.json.JsonCondition.Truth;
import com.sonmar.functions.numeric.Numerics;
import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.regex.Pattern;

/** Parses JSON paths without arithmetic, {@code .**}, {@code like_regex} and methods other than size and type. */
final class JsonPathParser {
    private static final int MAX_TOKEN_COUNT = 500;
    private static final Pattern TOKEN = Pattern.compile(
            "\"(?:[^\"\\\\]++|\\\\.)*+\"|\\d++(?:\\.\\d++)?|\\$?[\\w\\P{ASCII}]++|[=!<>]=|<>|&&|\\|\\||\\S");
    private static final Pattern NAME = Pattern.compile("(?!\\d)[\\w\\P{ASCII}]+");
    private static final Pattern NUMBER = Pattern.compile("(0|[1-9]\\d*)(\\.\\d+)?");
    private static final Pattern SUBSCRIPT = Pattern.compile("0|[1-9]\\d{0,8}");
    private static final Pattern STRING = Pattern.compile("\".*\"");
    private static final Pattern LITERAL = Pattern.compile(STRING + "|" + NUMBER + "|true|false|null");
    private static final Pattern VARIABLE = Pattern.compile("\\$.+");
    private static final Map<String, IntPredicate> COMPARISONS = Map.of(
            "==",
            order -> order == 0,
            "!=",
            order -> order != 0,
            "<>",
            order -> order != 0,
            "<",
            order -> order < 0,
            "<=",
            order -> order <= 0,
            ">",
            order -> order > 0,
            ">=",
            order -> order >= 0);

    private final String text;
    private final Deque<String> tokens = new ArrayDeque<>();
    private final JsonPathMode mode;
    private int filterDepth;

    JsonPathParser(String text) {
        this.text = text;
        TOKEN.matcher(text).results().limit(MAX_TOKEN_COUNT + 1).forEach(token -> tokens.add(token.group()));
        if (tokens.size() > MAX_TOKEN_COUNT) {
            throw SqlState.STATEMENT_TOO_COMPLEX.toException("a JSON path can have at most %d tokens", MAX_TOKEN_COUNT);
        }
        tokens.add("");
        mode = !accept("lax") && accept("strict") ? JsonPathMode.STRICT : JsonPathMode.LAX;
    }

    JsonPath parsePath() {
        JsonPath operand = isAtDelimitedCondition() ? null : parseOperand();
        if (operand != null && accept("")) {
            return operand;
        }
        JsonCondition condition = parseDisjunction(operand == null ? parseCondition() : parseComparison(operand));
        expect("");
        return (context, current, output) ->
                output.accept(condition.evaluate(context, current).toItem());
    }

    private JsonCondition parseDisjunction(JsonCondition first) {
        JsonCondition conjunction = first;
        while (accept("&&")) {
            conjunction = combineConditions(conjunction, parseCondition(), Comparators::min);
        }
        return accept("||")
                ? combineConditions(conjunction, parseDisjunction(parseCondition()), Comparators::max)
                : conjunction;
    }

    private static JsonCondition combineConditions(
            JsonCondition left, JsonCondition right, BinaryOperator<Truth> operator) {
        return (context, current) -> operator.apply(left.evaluate(context, current), right.evaluate(context, current));
    }

    private boolean isAtDelimitedCondition() {
        return List.of("!", "(", "exists").contains(tokens.getFirst());
    }

    private JsonCondition parseCondition() {
        if (!isAtDelimitedCondition()) {
            return parseComparison(parseOperand());
        }
        if (accept("!")) {
            JsonCondition operand = parseCondition();
            return (context, current) -> operand.evaluate(context, current).negate();
        }
        if (accept("exists")) {
            expect("(");
            JsonPath path = parseOperand();
            expect(")");
            return (context, current) -> {
                List<Object> items = new ArrayList<>();
                return path.tryFindItems(context, current, JsonPath.createCollector(items))
                        ? Truth.of(!items.isEmpty())
                        : Truth.UNKNOWN;
            };
        }
        JsonCondition inner = parseParenthesizedCondition();
        if (!accept("is")) {
            return inner;
        }
        expect("unknown");
        return (context, current) -> Truth.of(inner.evaluate(context, current) == Truth.UNKNOWN);
    }

    private JsonCondition parseParenthesizedCondition() {
        expect("(");
        JsonCondition condition = parseDisjunction(parseCondition());
        expect(")");
        return condition;
    }

    private JsonCondition parseComparison(JsonPath left) {
        if (COMPARISONS.get(tokens.getFirst()) instanceof IntPredicate test) {
            tokens.removeFirst();
            return mode.matchPairs(
                    left,
                    parseOperand().append(mode.unwrapArray()),
                    (first, second) -> compareItems(first, second, test));
        }
        expect("starts");
        expect("with");
        return mode.matchPairs(
                left,
                parseOperand(),
                (first, second) -> first instanceof String whole && second instanceof String prefix
                        ? Truth.of(whole.startsWith(prefix))
                        : Truth.UNKNOWN);
    }

    private static Truth compareItems(Object left, Object right, IntPredicate test) {
        if (left.equals(Jsonb.NULL) || right.equals(Jsonb.NULL)) {
            // JSON's null differs from every other value, but is neither less nor greater.
            return Truth.of(left.equals(right) ? test.test(0) : test.test(-1) && test.test(1));
        }
        return switch (left) {
            case BigDecimal first
            when right instanceof BigDecimal second -> Truth.of(test.test(first.compareTo(second)));
            case Boolean first when right instanceof Boolean second -> Truth.of(test.test(first.compareTo(second)));
            case String first
            when right instanceof String second ->
                Truth.of(test.test(Value.compare(ByteString.ofUtf8(first), ByteString.ofUtf8(second))));
            default -> Truth.UNKNOWN;
        };
    }

    private JsonPath parseOperand() {
        if (accept("-")) {
            BigDecimal number = Numerics.parse(expect(NUMBER)).negate();
            return (_, _, output) -> output.accept(number);
        }
        JsonPath path = parsePrimary();
        while (true) {
            if (accept(".")) {
                path = path.append(parseMember());
            } else if (accept("[")) {
                path = path.append(accept("*") ? mode.selectAllElements() : mode.selectElements(parseSubscripts()));
                expect("]");
            } else if (accept("?")) {
                filterDepth++;
                path = path.append(mode.filterItems(parseParenthesizedCondition()));
                filterDepth--;
            } else {
                return path;
            }
        }
    }

    private JsonPath parsePrimary() {
        if (accept("$")) {
            return (context, _, output) -> output.accept(context.root());
        }
        if (filterDepth > 0 && accept("@")) {
            return (_, current, output) -> output.accept(current);
        }
        if (isAt(VARIABLE)) {
            String name = tokens.removeFirst().substring(1);
            return (context, _, output) ->
                    output.accept(Optional.ofNullable(context.variables().apply(name))
                            .orElseThrow(() -> SqlState.UNDEFINED_OBJECT.toException(
                                    "could not find jsonpath variable \"%s\"", name)));
        }
        Object literal = parseLiteral();
        return (_, _, output) -> output.accept(literal);
    }

    private Object parseLiteral() {
        String literal = expect(LITERAL);
        try {
            return Jsonb.mapTree(literal, scalar -> scalar);
        } catch (SonmarException _) {
            // A path's strings have more escapes than JSON's.
            throw createUnsupportedError(literal);
        }
    }

    private JsonPath parseMember() {
        if (accept("*")) {
            return mode.selectMembers(null);
        }
        if (isAt(STRING)) {
            return mode.selectMembers((String) parseLiteral());
        }
        String name = expect(NAME);
        if (!accept("(")) {
            return mode.selectMembers(name);
        }
        expect(")");
        return switch (name) {
            case "size" -> mode.selectSize();
            case "type" -> (_, current, output) -> output.accept(Jsonb.getTypeName(current));
            default -> throw createUnsupportedError(name);
        };
    }

    private JsonPathMode.Subscripts parseSubscripts() {
        IntToLongFunction first = parseSubscript();
        return new JsonPathMode.Subscripts(first, accept("to") ? parseSubscript() : first);
    }

    private IntToLongFunction parseSubscript() {
        boolean isFromLast = accept("last");
        long offset =
                accept("-") ? -Long.parseLong(expect(SUBSCRIPT)) : isFromLast ? 0 : Long.parseLong(expect(SUBSCRIPT));
        return lastIndex -> isFromLast ? lastIndex + offset : offset;
    }

    private boolean isAt(Pattern kind) {
        return kind.matcher(tokens.getFirst()).matches();
    }

    private boolean accept(String token) {
        return tokens.getFirst().equals(token) && tokens.remove(token);
    }

    private void expect(String token) {
        if (!accept(token)) {
            throw createUnsupportedError(tokens.getFirst());
        }
    }

    private String expect(Pattern kind) {
        if (!isAt(kind)) {
            throw createUnsupportedError(tokens.getFirst());
        }
        return tokens.removeFirst();
    }

    private SonmarException createUnsupportedError(String token) {
        return SqlState.FEATURE_NOT_SUPPORTED.toException(
                "JSON path '%s' is invalid or not supported at %s", text, token.isEmpty() ? "its end" : token);
    }
}
