package com.sonmar.testing.sql;

import com.google.common.base.Splitter;
import java.util.List;
import java.util.stream.Stream;

/**
 * The types of generated expressions, each with its templates, which a semicolon separates. In a template, {@code #} and
 * the first letter of a kind stand for an expression of that kind, and {@code #X} for one of a kind that is drawn once.
 */
enum ValueKind {
    INTEGER(
            "bigint",
            "0; 1; 2; 3; 5; -1; 7; 20; 3::smallint; 4::bigint",
            """
        #I + #I; #I - #I; #I * #I; #I / nullif(#I, 0); #I % 3; - #I; abs(#I); length(#S); #D - #D; (#N)::bigint; (#B)::integer;
        extract(day FROM #D)::integer; extract(hour FROM #T)::integer; position(#S IN #S)""",
            "count(*); count(#X); count(DISTINCT #X); sum((#I)::integer); sum(DISTINCT (#I)::integer); bit_or(#I)"),
    NUMERIC(
            "numeric",
            "0.0; 1.5; -2.25; 3.00; 10.125; 0.5",
            "#N + #N; #N - #I; #N * #N; #I * #N; round(#N, 1); round(#N / nullif(#N, 0), 3); floor(#N); abs(#N); (#I)::numeric; (#N)::numeric(20,1); coalesce(#I, #N)",
            "sum(#N); sum(DISTINCT #N); sum((#I)::bigint)"),
    FLOAT(
            "float8",
            "0.5::float8; 2::float8; -1.25::float8",
            "#F + #F; #F - #I; #F * 2; abs(#F); (#I)::float8; ceil(#F)",
            "sum(#F)"),
    STRING(
            "text",
            "'a'::text; 'ab'::text; ''::text; 'B'::text; 'web'::text",
            "#S || #S; upper(#S); lower(#S); substr(#S, 2, 2); (#I)::text; replace(#S, 'a', 'b'); concat(#S, #I); to_char(#T, 'YYYY-MM')",
            "min(#S)"),
    DATE(
            "date",
            "date '2024-03-09'; date '2024-03-10'; date '2024-03-12'",
            "#D + (#I % 5)::integer; (#T)::date; (#T AT TIME ZONE 'America/New_York')::date",
            "max(#D)"),
    TIMESTAMP(
            "timestamptz",
            "timestamptz '2024-03-10 07:00+00'; timestamptz '2024-03-11 00:00+00'; timestamptz '2024-03-09 12:30+00'",
            "#T + interval '90 minutes'; #T - interval '1 day'; date_trunc('day', #T); date_trunc('hour', #T); (#D)::timestamptz",
            "min(#T)"),
    BOOLEAN("boolean", "true; false", """
        #X = #X; #X <> #X; #X < #X; #X >= #X; #X > #X; #X <= #X; #I = #N; #I < #F; #N > #I; #D <= #T; #B AND #B; #B OR #B; #B OR #B; NOT #B; #X IS NULL;
        #X IS NOT NULL; #B IS NOT TRUE; #X IS DISTINCT FROM #X; #X BETWEEN #X AND #X; #X IN (#X, #X, #X); #X NOT IN (#X, #X);
        #S LIKE '%a%'; #S ILIKE 'b_'; (#I, #X) < (#I, #X); #X = ANY (ARRAY[#X, #X])""", "bool_and(#B); bool_or(#B)");

    private final String sqlType;
    private final String literals;
    private final String operations;
    private final String aggregates;

    ValueKind(String sqlType, String literals, String operations, String aggregates) {
        this.sqlType = sqlType;
        this.literals = literals;
        this.operations = operations;
        this.aggregates = aggregates;
    }

    static ValueKind forPlaceholder(String placeholder) {
        return Stream.of(values())
                .filter(kind -> kind.getPlaceholder().equals(placeholder))
                .findAny()
                .orElseThrow();
    }

    String getNull() {
        return "NULL::" + sqlType;
    }

    List<String> getLiterals() {
        return splitTemplates(literals);
    }

    List<String> getOperations() {
        return splitTemplates(
                operations
                        + "; CASE WHEN #B THEN ## ELSE ## END; CASE #X WHEN #X THEN ## END; coalesce(##, ##); nullif(##, ##); greatest(##, ##)");
    }

    List<String> getAggregates() {
        return splitTemplates(this == BOOLEAN ? aggregates : aggregates + "; min(##); max(##)");
    }

    private String getPlaceholder() {
        return "#" + name().charAt(0);
    }

    private List<String> splitTemplates(String templates) {
        return Splitter.on(';').trimResults().splitToList(templates.replace("##", getPlaceholder()));
    }
}
