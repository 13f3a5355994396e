package com.sonmar.sql.parser;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.sonmar.common.error.SqlState;
import com.sonmar.sql.syntax.SqlException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;

/**
 * Finds the parts of a statement to which its cut hints apply. A hint before a query applies to all of it. One after
 * SELECT applies to that SELECT and its subqueries; after the first SELECT of a UNION, also to the other operands,
 * of which the binder refuses one that repeats the first, as a comparison of two cuts would.
 */
final class HintScopes {
    private static final Set<String> OPERAND_STARTS = Set.of("select", "values", "table");
    private static final Set<String> SET_OPERATORS = Set.of("union", "intersect", "except");
    private static final Set<String> QUERY_PREFIXES = Keywords.toSet("with explain copy");

    private final List<Token> tokens;
    private final NavigableSet<Integer> hintOffsets;
    private final boolean extendsOverUnions;
    private final RangeSet<Integer> unhintedRanges = TreeRangeSet.create();
    private int index;

    /** An operand of a set operation, or a whole query that has none. */
    private static final class Operand {
        private int startIndex;
        private int endIndex;
        private boolean hasHint;
        private boolean followsHint;
    }

    private HintScopes(List<Token> tokens, NavigableSet<Integer> hintOffsets, boolean extendsOverUnions) {
        this.extendsOverUnions = extendsOverUnions;
        this.tokens = tokens;
        this.hintOffsets = hintOffsets;
    }

    /** Returns the offsets in the text of {@code tokens}, a valid statement, to which {@code hint} does not apply. */
    static ImmutableRangeSet<Integer> findUnhintedRanges(List<Token> tokens, CutHint hint, boolean extendsOverUnions) {
        HintScopes scopes = new HintScopes(tokens, hint.offsets(), extendsOverUnions);
        scopes.unhintedRanges.add(scopes.getRange(0, tokens.size()));
        scopes.readGroup();
        return ImmutableRangeSet.copyOf(scopes.unhintedRanges);
    }

    /** Reads the statement or the content of a pair of parentheses. */
    private void readGroup() {
        int startIndex = index;
        List<Operand> operands = new ArrayList<>(List.of(readOperand()));
        boolean isUnion = true;
        while (!isAtGroupEnd()) {
            isUnion &= tokens.get(index++).matches("union");
            operands.add(readOperand());
        }
        Operand first = operands.getFirst();
        if (first.followsHint
                || (extendsOverUnions && isUnion && first.hasHint)
                || operands.stream().allMatch(operand -> operand.hasHint)) {
            unhintedRanges.remove(getRange(startIndex, index));
        } else {
            operands.stream()
                    .filter(operand -> operand.hasHint && operand.startIndex < operand.endIndex)
                    .forEach(operand -> unhintedRanges.remove(getRange(operand.startIndex, operand.endIndex)));
        }
    }

    private Operand readOperand() {
        Operand operand = new Operand();
        operand.startIndex = index;
        for (readHint(operand); !isAtGroupEnd() && !tokens.get(index).isKeywordIn(SET_OPERATORS); readHint(operand)) {
            Token token = tokens.get(index);
            if (token.matches("(")) {
                index++;
                readGroup();
            } else if (token.isKeywordIn(OPERAND_STARTS) && !operand.hasHint) {
                // A WITH clause belongs to all operands.
                operand.startIndex = index;
            }
            index++;
        }
        operand.endIndex = index;
        return operand;
    }

    /** Assigns the hint that directly precedes the token at {@code index}, if there is one, to {@code operand}. */
    private void readHint(Operand operand) {
        Integer offset =
                hintOffsets.ceiling(index == 0 ? 0 : tokens.get(index - 1).end());
        if (offset == null
                || (index < tokens.size() && offset > tokens.get(index).start())) {
            return;
        }
        operand.hasHint = true;
        if (index == tokens.size() || (index > 0 && followsOperandStart())) {
            return;
        }
        Token next = tokens.get(index);
        if (index > 0
                && !tokens.get(index - 1).isKeywordIn(QUERY_PREFIXES)
                && !next.isKeywordIn(OPERAND_STARTS)
                && !next.matches("with")) {
            throw new SqlException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    offset,
                    "a cut hint is supported only before a query or directly after SELECT");
        }
        operand.followsHint = true;
    }

    private boolean followsOperandStart() {
        Token previous = tokens.get(index - 1);
        return (previous.matches("distinct") ? tokens.get(index - 2) : previous).isKeywordIn(OPERAND_STARTS);
    }

    private boolean isAtGroupEnd() {
        return index == tokens.size() || tokens.get(index).matches(")");
    }

    private Range<Integer> getRange(int startIndex, int endIndex) {
        return Range.closedOpen(
                tokens.get(startIndex).start(), tokens.get(endIndex - 1).end());
    }
}
