package com.sonmar.sql;

import com.sonmar.testsupport.QueryResult;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/** Compares a result with the part that several valid results have in common. */
final class InvariantColumns {
    private InvariantColumns() {}

    /** Compares those of {@code candidates}, which are column indexes, in which all {@code variants} agree: as a list of rows, and as a multiset of rows. */
    static boolean areEqual(QueryResult actual, List<QueryResult> variants, List<Integer> candidates) {
        return areEqual(actual, variants, candidates, UnaryOperator.identity())
                && areEqual(actual, variants, candidates, QueryResult::sortRows);
    }

    private static boolean areEqual(
            QueryResult actual,
            List<QueryResult> variants,
            List<Integer> candidates,
            UnaryOperator<QueryResult> order) {
        List<Integer> columns = new ArrayList<>();
        if (!areInvariant(variants, columns, order)) {
            return true;
        }
        for (int column : candidates) {
            columns.add(column);
            if (!areInvariant(variants, columns, order)) {
                columns.removeLast();
            }
        }
        return areInvariant(List.of(actual, variants.getFirst()), columns, order);
    }

    private static boolean areInvariant(
            List<QueryResult> results, List<Integer> columns, UnaryOperator<QueryResult> order) {
        return results.stream()
                        .map(result -> order.apply(selectColumns(result, columns)))
                        .distinct()
                        .count()
                == 1;
    }

    private static QueryResult selectColumns(QueryResult result, List<Integer> columns) {
        List<List<String>> rows = result.rows().stream()
                .map(row -> columns.stream().map(row::get).toList())
                .toList();
        return new QueryResult(QueryResult.SUCCESS, "", List.of(), rows);
    }
}
