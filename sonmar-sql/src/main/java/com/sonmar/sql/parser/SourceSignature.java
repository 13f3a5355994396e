package com.sonmar.sql.parser;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The items of a FROM clause and the conjuncts of its WHERE clause, without what only spells them differently: aliases,
 * qualifiers, parentheses, their order, the direction of a comparison and conditions that are always true.
 */
record SourceSignature(Set<List<String>> terms) {
    static final SourceSignature EMPTY = new SourceSignature(Set.of());

    private static final Set<String> SEPARATORS = Set.of("from", "where", "and", ",", "join", "on");
    private static final Set<String> NOISE = Set.of("(", ")", "as", "only", "inner", "cross");
    private static final Set<List<String>> TRUE_TERMS = Set.of(List.of(), List.of("true"), List.of("1", "=", "1"));
    private static final Map<String, String> REVERSED_OPERATORS =
            Map.of("<", ">", ">", "<", "<=", ">=", ">=", "<=", "=", "=", "<>", "<>");

    /** {@code tokens} begin with FROM. */
    static SourceSignature of(List<Token> tokens) {
        Set<List<String>> terms = new HashSet<>();
        List<String> term = new ArrayList<>();
        boolean isInFrom = true;
        for (int index = 1; index < tokens.size(); index++) {
            Token token = tokens.get(index);
            isInFrom = token.matches("from")
                    || token.matches("join")
                    || (isInFrom && !token.matches("where") && !token.matches("on"));
            if (SEPARATORS.stream().anyMatch(token::matches)) {
                terms.add(orientComparison(term));
                term.clear();
            } else if (index + 1 < tokens.size() && tokens.get(index + 1).matches(".")) {
                index++;
            } else if (NOISE.stream().noneMatch(token::matches)
                    && !(isInFrom && isAlias(tokens.get(index - 1), token))) {
                term.add(token.text());
            }
        }
        terms.add(orientComparison(term));
        terms.removeAll(TRUE_TERMS);
        return new SourceSignature(terms);
    }

    private static boolean isAlias(Token previous, Token token) {
        return token.isIdentifier() && (previous.isIdentifier() || previous.matches("as") || previous.matches(")"));
    }

    private static List<String> orientComparison(List<String> term) {
        return term.size() == 3
                        && REVERSED_OPERATORS.get(term.get(1)) instanceof String reversed
                        && term.getFirst().compareTo(term.getLast()) > 0
                ? List.of(term.getLast(), reversed, term.getFirst())
                : List.copyOf(term);
    }
}
