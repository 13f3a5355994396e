package com.sonmar.testing.sql;

import static com.sonmar.testing.sql.ValueKind.BOOLEAN;
import static com.sonmar.testing.sql.ValueKind.INTEGER;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Generates valid queries whose set of rows SQL specifies: whatever depends on an order has a total one. */
final class QueryGenerator {
    static final String COLUMN_DEFINITIONS =
            "id bigint, a integer, b smallint, n numeric(10,2), f float8, s text, d date, t timestamptz, flag boolean";
    private static final List<Column> TABLE_COLUMNS = List.of(
            new Column("id", INTEGER),
            new Column("a", INTEGER),
            new Column("b", INTEGER),
            new Column("n", ValueKind.NUMERIC),
            new Column("f", ValueKind.FLOAT),
            new Column("s", ValueKind.STRING),
            new Column("d", ValueKind.DATE),
            new Column("t", ValueKind.TIMESTAMP),
            new Column("flag", BOOLEAN));
    private static final Pattern PLACEHOLDER = Pattern.compile("#[A-Z]");
    private static final List<String> FRAME_BOUNDS = List.of(
            "UNBOUNDED PRECEDING",
            "2 PRECEDING",
            "1 PRECEDING",
            "CURRENT ROW",
            "1 FOLLOWING",
            "3 FOLLOWING",
            "UNBOUNDED FOLLOWING");

    private final Random random;
    private final List<Source> tables = new ArrayList<>();
    private int aliasCount;
    /** Each join, subquery and set operation uses one. */
    private int remainingRelationCount;

    private record Column(String sql, ValueKind kind) {}

    private record Source(String sql, List<Column> columns) {}

    /** A subquery may read {@code outerColumns}, which leave out aggregates and grouped expressions. */
    private record Scope(List<Column> columns, List<Column> outerColumns) {
        Scope(List<Column> columns) {
            this(columns, columns);
        }
    }

    QueryGenerator(long seed, List<String> tableNames) {
        random = new Random(new SplittableRandom(seed).nextLong());
        tableNames.forEach(name -> tables.add(new Source(name, TABLE_COLUMNS)));
        remainingRelationCount = random.nextInt(6);
    }

    /** Returns a query that is ordered by all of its columns. */
    String generateStatement() {
        String prefix = "";
        if (takeRelation(15)) {
            List<ValueKind> kinds = chooseKinds();
            prefix = "WITH w AS (" + generateQuery(kinds, List.of()) + ") ";
            tables.addAll(Collections.nCopies(3, new Source("w", nameOutputs(kinds))));
        }
        List<ValueKind> kinds = chooseKinds();
        return prefix
                + generateBody(kinds, List.of())
                + generateOrder(kinds.size())
                + (drawChance(25) ? generateLimit() : "");
    }

    private String generateQuery(List<ValueKind> kinds, List<Column> outer) {
        return generateBody(kinds, outer) + (drawChance(20) ? generateOrder(kinds.size()) + generateLimit() : "");
    }

    private String generateBody(List<ValueKind> kinds, List<Column> outer) {
        if (takeRelation(12)) {
            return "(%s) %s%s (%s)"
                    .formatted(
                            generateQuery(kinds, outer),
                            chooseText("UNION", "UNION", "INTERSECT", "EXCEPT"),
                            chooseText("", " ALL"),
                            generateQuery(kinds, outer));
        }
        Source from = generateFrom(outer);
        Scope scope = new Scope(concatenate(from.columns(), outer));
        List<String> conjuncts = new ArrayList<>();
        if (!outer.isEmpty() && drawChance(60)) {
            conjuncts.add(generateLink(from.columns(), outer));
        }
        while (drawChance(40)) {
            conjuncts.add(
                    takeRelation(35)
                            ? generateSubquery(BOOLEAN, scope)
                            : generateOperation(BOOLEAN, scope, random.nextInt(2)));
        }
        String clauses =
                " FROM " + from.sql() + (conjuncts.isEmpty() ? "" : " WHERE " + String.join(" AND ", conjuncts));
        if (drawChance(35)) {
            List<Column> keys = Stream.generate(() -> generateGroupKey(from.columns()))
                    .limit(random.nextInt(3))
                    .toList();
            scope = new Scope(concatenate(keys, generateAggregates(kinds, keys, from.columns(), outer)), outer);
            clauses +=
                    generateGroupBy(keys) + (drawChance(20) ? " HAVING " + generateOperation(BOOLEAN, scope, 1) : "");
        }
        int windowIndex = drawChance(20) ? random.nextInt(kinds.size()) : -1;
        List<String> items = new ArrayList<>();
        for (ValueKind kind : kinds) {
            items.add((items.size() == windowIndex
                            ? generateWindowCall(kind, scope.columns())
                            : generateExpression(kind, scope, random.nextInt(3)))
                    + " AS c" + items.size());
        }
        return "SELECT " + (drawChance(12) ? "DISTINCT " : "") + String.join(", ", items) + clauses;
    }

    private Source generateFrom(List<Column> outer) {
        Source left = generateSource(outer, "");
        while (takeRelation(40)) {
            String joinType = chooseText("INNER", "INNER", "INNER", "LEFT", "LEFT", "RIGHT", "FULL");
            boolean isLateral = joinType.matches("INNER|LEFT") && drawChance(40);
            Source right = isLateral
                    ? generateSource(concatenate(left.columns(), outer), "LATERAL ")
                    : drawChance(30) ? generateFrom(outer) : generateSource(outer, "");
            List<Column> columns = concatenate(left.columns(), right.columns());
            String condition = generateLink(left.columns(), right.columns());
            while (drawChance(30)) {
                condition += chooseText(" AND ", " AND ", " OR ")
                        + (drawChance(30)
                                ? generateLink(left.columns(), right.columns())
                                : generateOperation(
                                        BOOLEAN, new Scope(concatenate(columns, outer)), random.nextInt(2)));
            }
            left = new Source("(%s %s JOIN %s ON %s)".formatted(left.sql(), joinType, right.sql(), condition), columns);
        }
        return left;
    }

    private Source generateSource(List<Column> outer, String subqueryPrefix) {
        List<ValueKind> kinds = concatenate(List.of(INTEGER), chooseKinds());
        Source source = takeRelation(subqueryPrefix.isEmpty() ? 25 : 60)
                ? new Source(subqueryPrefix + "(" + generateQuery(kinds, outer) + ")", nameOutputs(kinds))
                : chooseElement(tables);
        String alias = "r" + aliasCount++;
        return new Source(
                source.sql() + " " + alias,
                source.columns().stream()
                        .map(column -> new Column(alias + "." + column.sql(), column.kind()))
                        .toList());
    }

    /** Compares a column of each side. */
    private String generateLink(List<Column> left, List<Column> right) {
        ValueKind kind = drawChance(60) ? INTEGER : chooseElement(right).kind();
        return chooseColumn(kind, left)
                + (drawChance(88) ? " = " : chooseText(" < ", " >= ", " IS NOT DISTINCT FROM "))
                + chooseColumn(kind == INTEGER && drawChance(10) ? ValueKind.NUMERIC : kind, right);
    }

    private Column generateGroupKey(List<Column> columns) {
        Column column = chooseElement(columns);
        String template = switch (column.kind()) {
            case INTEGER -> "(%s %% 3)";
            case TIMESTAMP -> "date_trunc('day', %s)";
            default -> "%s";
        };
        return drawChance(30) ? new Column(template.formatted(column.sql()), column.kind()) : column;
    }

    private String generateGroupBy(List<Column> keys) {
        return keys.isEmpty()
                ? " GROUP BY ()"
                : " GROUP BY "
                        + (drawChance(75) ? "%s" : chooseText("ROLLUP (%s)", "CUBE (%s)", "GROUPING SETS (%s, ())"))
                                .formatted(joinColumns(keys));
    }

    /** An aggregate that reads only outer columns would belong to the outer query, so each filter reads a local one. */
    private List<Column> generateAggregates(
            List<ValueKind> kinds, List<Column> keys, List<Column> columns, List<Column> outer) {
        List<Column> aggregates = new ArrayList<>();
        for (ValueKind kind : concatenate(kinds, List.of(INTEGER))) {
            boolean isFiltered = drawChance(25);
            Scope scope = new Scope(isFiltered ? concatenate(columns, outer) : columns);
            String filter = isFiltered
                    ? " FILTER (WHERE %s OR %s IS NULL)"
                            .formatted(
                                    generateOperation(BOOLEAN, scope, 0),
                                    chooseElement(columns).sql())
                    : "";
            String sql;
            if (drawChance(15)) {
                sql = chooseText(
                                "percentile_disc(0.5) WITHIN GROUP (ORDER BY %s)%s",
                                "mode() WITHIN GROUP (ORDER BY %s)%s", "(array_agg(%1$s ORDER BY %1$s DESC)%2$s)[2]")
                        .formatted(chooseColumn(kind, columns), filter);
            } else if (kind == ValueKind.NUMERIC && drawChance(30)) {
                sql = "round(" + expandTemplate(chooseText("avg(#N)", "avg(#I)", "var_samp(#N)"), scope, 1) + filter
                        + ", 3)";
            } else {
                sql = expandTemplate(chooseElement(kind.getAggregates()), scope, 1) + filter;
            }
            aggregates.add(new Column(sql, kind));
        }
        if (!keys.isEmpty() && drawChance(15)) {
            aggregates.add(new Column("grouping(" + joinColumns(keys) + ")", INTEGER));
        }
        return aggregates;
    }

    private String generateWindowCall(ValueKind kind, List<Column> columns) {
        String partition =
                drawChance(60) ? "PARTITION BY " + chooseElement(columns).sql() : "";
        String order = " ORDER BY " + chooseColumn(INTEGER, columns) + generateDirection();
        int start = random.nextInt(FRAME_BOUNDS.size() - 1);
        String frame = " BETWEEN %s AND %s%s"
                .formatted(
                        FRAME_BOUNDS.get(start),
                        FRAME_BOUNDS.get(random.nextInt(Math.max(1, start), FRAME_BOUNDS.size())),
                        chooseText("", "", "", " EXCLUDE CURRENT ROW", " EXCLUDE GROUP", " EXCLUDE TIES"));
        String call =
                expandTemplate(chooseElement(kind.getAggregates()).replace("DISTINCT ", ""), new Scope(columns), 0);
        if (drawChance(50)) {
            call = kind == INTEGER && drawChance(30) ? chooseText("rank()", "dense_rank()") : call;
            return call + " OVER (" + partition
                    + chooseText("", order, order + " RANGE" + frame, order + " GROUPS" + frame) + ")";
        }
        call = kind == INTEGER && drawChance(30)
                ? chooseText("row_number()", "ntile(3)")
                : drawChance(40)
                        ? call
                        : chooseText(
                                        "lag(%s)",
                                        "lead(%1$s, 2, %1$s)", "first_value(%s)", "last_value(%s)", "nth_value(%s, 2)")
                                .formatted(chooseColumn(kind, columns));
        // PostgreSQL 15's value functions count the current row under EXCLUDE TIES even if it is outside the frame.
        boolean omitsCurrentRow = frame.matches(".*(FOLLOWING AND|AND \\d PRECEDING).*");
        frame = omitsCurrentRow && call.contains("_value(") ? frame.replace("TIES", "GROUP") : frame;
        return call + " OVER (" + partition + order + ", " + joinColumns(columns) + " ROWS" + frame + ")";
    }

    private String generateExpression(ValueKind kind, Scope scope, int depth) {
        if (depth > 0 && takeRelation(12)) {
            return generateSubquery(kind, scope);
        }
        if (depth > 0 && drawChance(70)) {
            return generateOperation(kind, scope, depth - 1);
        }
        return drawChance(3) ? kind.getNull() : chooseColumn(kind, drawChance(75) ? scope.columns() : List.of());
    }

    private String generateOperation(ValueKind kind, Scope scope, int operandDepth) {
        return "(" + expandTemplate(chooseElement(kind.getOperations()), scope, operandDepth) + ")";
    }

    private String generateSubquery(ValueKind kind, Scope scope) {
        List<Column> outer = drawChance(70) ? scope.outerColumns() : List.of();
        ValueKind operandKind = chooseKinds().getFirst();
        String operand = generateExpression(operandKind, scope, 0);
        return switch (kind == BOOLEAN ? random.nextInt(6) : 0) {
            case 0 -> "(" + generateBody(List.of(kind), outer) + generateOrder(1) + " LIMIT 1)";
            case 1, 2 ->
                "(%sEXISTS (%s))".formatted(chooseText("", "NOT "), generateQuery(List.of(operandKind), outer));
            case 3 ->
                "((%s, %s) %s (%s))"
                        .formatted(
                                operand,
                                generateExpression(INTEGER, scope, 0),
                                chooseText("IN", "NOT IN"),
                                generateQuery(List.of(operandKind, INTEGER), outer));
            default ->
                "(%s %s (%s))"
                        .formatted(
                                operand,
                                chooseText("IN", "IN", "NOT IN", "< ANY", ">= ALL", "= ALL", "<> ANY"),
                                generateQuery(List.of(operandKind), outer));
        };
    }

    private String expandTemplate(String template, Scope scope, int depth) {
        ValueKind sharedKind = chooseKinds().getFirst();
        return PLACEHOLDER
                .matcher(template)
                .replaceAll(match -> Matcher.quoteReplacement(generateExpression(
                        match.group().equals("#X") ? sharedKind : ValueKind.forPlaceholder(match.group()),
                        scope,
                        depth)));
    }

    private String generateOrder(int columnCount) {
        return IntStream.rangeClosed(1, columnCount)
                .mapToObj(ordinal -> ordinal + generateDirection())
                .collect(Collectors.joining(", ", " ORDER BY ", ""));
    }

    private String generateDirection() {
        return chooseText("", " DESC", " NULLS FIRST", " DESC NULLS LAST");
    }

    private String generateLimit() {
        return " LIMIT " + chooseText("1", "2", "5", "20") + chooseText("", "", " OFFSET 1");
    }

    /** Returns a literal if no column has the kind. */
    private String chooseColumn(ValueKind kind, List<Column> columns) {
        List<String> candidates = columns.stream()
                .filter(column -> column.kind() == kind)
                .map(Column::sql)
                .toList();
        return chooseElement(candidates.isEmpty() ? kind.getLiterals() : candidates);
    }

    private List<ValueKind> chooseKinds() {
        return Stream.generate(() -> chooseElement(TABLE_COLUMNS).kind())
                .limit(random.nextInt(1, 4))
                .toList();
    }

    private boolean takeRelation(int percent) {
        return drawChance(percent) && remainingRelationCount-- > 0;
    }

    private boolean drawChance(int percent) {
        return random.nextInt(100) < percent;
    }

    private String chooseText(String... texts) {
        return chooseElement(List.of(texts));
    }

    private <T> T chooseElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    private static List<Column> nameOutputs(List<ValueKind> kinds) {
        return IntStream.range(0, kinds.size())
                .mapToObj(index -> new Column("c" + index, kinds.get(index)))
                .toList();
    }

    private static String joinColumns(List<Column> columns) {
        return columns.stream().map(Column::sql).collect(Collectors.joining(", "));
    }

    private static <T> List<T> concatenate(List<T> first, List<T> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }
}
