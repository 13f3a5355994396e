package com.sonmar.sql.parser;

import com.google.common.collect.Lists;
import com.sonmar.common.error.SqlState;
import com.sonmar.sql.syntax.ExpressionNode;
import com.sonmar.sql.syntax.QueryBody;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Parses GROUP BY, and expands ROLLUP, CUBE and GROUPING SETS into a list of grouping sets. */
final class GroupByParser {
    private static final int MAX_SET_COUNT = 4096;
    private static final int MAX_KEY_COUNT = 1_000_000;

    private final TokenStream tokens;
    private final ShapeBuilder shape;
    private final ExpressionParser expressions;

    GroupByParser(TokenStream tokens, ShapeBuilder shape, ExpressionParser expressions) {
        this.tokens = tokens;
        this.shape = shape;
        this.expressions = expressions;
    }

    QueryBody.GroupBy parseGroupBy() {
        boolean distinct = !tokens.accept("all") && tokens.accept("distinct");
        return new QueryBody.GroupBy(distinct, multiplySets(tokens.parseList(this::parseElement)));
    }

    private List<List<ExpressionNode>> parseElement() {
        if (tokens.acceptSequence("grouping", "sets")) {
            tokens.enterNesting();
            List<List<ExpressionNode>> sets = new ArrayList<>();
            tokens.parseParenthesizedList(() -> {
                sets.addAll(parseElement());
                checkSize(sets.size(), 0);
                return sets;
            });
            tokens.leaveNesting();
            return sets;
        }
        if (tokens.peek(1).matches("(") && tokens.accept("cube")) {
            return multiplySets(tokens.parseParenthesizedList(() -> List.of(parseKeys(), List.<ExpressionNode>of())));
        }
        if (tokens.peek(1).matches("(") && tokens.accept("rollup")) {
            List<List<ExpressionNode>> levels = tokens.parseParenthesizedList(this::parseKeys);
            checkSize(levels.size() + 1, levels.size() * countKeys(levels));
            return IntStream.rangeClosed(0, levels.size())
                    .mapToObj(count ->
                            levels.stream().limit(count).flatMap(List::stream).toList())
                    .toList()
                    .reversed();
        }
        return List.of(tokens.acceptSequence("(", ")") ? List.of() : parseKeys());
    }

    private List<ExpressionNode> parseKeys() {
        ExpressionNode key = expressions.parseExpression();
        return (key instanceof ExpressionNode.RowConstructor row ? row.fields() : List.of(key))
                .stream().map(shape::pinLiteral).toList();
    }

    /** Returns each union of one set from every element of {@code factors}. */
    private static List<List<ExpressionNode>> multiplySets(List<List<List<ExpressionNode>>> factors) {
        long setCount = 1;
        long keyCount = 0;
        for (List<List<ExpressionNode>> factor : factors) {
            keyCount = keyCount * factor.size() + setCount * countKeys(factor);
            setCount *= factor.size();
            checkSize(setCount, keyCount);
        }
        return Lists.cartesianProduct(factors).stream()
                .map(parts -> parts.stream().flatMap(List::stream).toList())
                .toList();
    }

    private static long countKeys(List<List<ExpressionNode>> sets) {
        return sets.stream().mapToLong(List::size).sum();
    }

    private static void checkSize(long setCount, long keyCount) {
        if (setCount > MAX_SET_COUNT || keyCount > MAX_KEY_COUNT) {
            throw SqlState.STATEMENT_TOO_COMPLEX.toException(
                    "GROUP BY expands to more than %d grouping sets or %d keys", MAX_SET_COUNT, MAX_KEY_COUNT);
        }
    }
}
