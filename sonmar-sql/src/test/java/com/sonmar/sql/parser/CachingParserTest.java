package com.sonmar.sql.parser;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.error.SonmarException;
import com.sonmar.sql.statement.DataStatement;
import com.sonmar.sql.statement.Statement;
import com.sonmar.sql.syntax.StatementNode;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CachingParserTest {
    private static final List<String> LITERALS = List.of(
            "0",
            "1",
            "2",
            "007",
            "999999999",
            "9999999999",
            "1.5",
            "1e3",
            "-3",
            "",
            "''",
            "'a'",
            "'b'",
            "' '",
            "'ab'",
            "'5'",
            "'hour'",
            "'day'",
            "'it''s'",
            "'a'\n'b'",
            "'\\'",
            "E'a'",
            "E'\\n'",
            "$$a$$",
            "'é'",
            "'\0'",
            "'",
            "'a' OR 'b'",
            "$1");

    private final CachingParser parser = new CachingParser();

    @Test
    void doesNotParseAQueryWithOtherLiterals() {
        parser.parseStatements("SELECT a FROM t WHERE b = 7 AND c >= timestamptz '2024-01-01' ORDER BY 1");

        assertThat(parser.parseStatements(
                        "SELECT a FROM t WHERE b = 1234 AND c >= timestamptz '2025-02-03 04:05' ORDER BY 1"))
                .singleElement()
                .isInstanceOfSatisfying(
                        DataStatement.class,
                        query -> assertThat(query.syntax()).isInstanceOf(StatementNode.UnparsedQuery.class));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT %s, %s",
                "SELECT -%s, - /* sign */ %s;",
                "SELECT -(%s), 1 - %s",
                "SELECT %s%s",
                "SELECT a%s, E%s",
                "SELECT a + %s FROM t GROUP BY a + %s",
                "SELECT a, b FROM t ORDER BY %s LIMIT %s",
                "SELECT interval %s hour, interval %s, '5 hour'",
                "SELECT extract(%s FROM t), %s",
                "SELECT %s::char, a::varchar(%s)",
                "SELECT string_agg(DISTINCT %s, ',' ORDER BY %s)",
                "SELECT /* %s */ %s -- '",
                "SELECT /*+ cut(%s) */ %s",
                "SELECT \"%s\", $$ %s $$",
                "EXPLAIN (ANALYZE %s) SELECT %s"
            })
    void givesTheShapeOrErrorOfTheParser(String format) {
        for (String first : LITERALS) {
            for (String second : LITERALS) {
                for (String sql : List.of(format.formatted(first, second), format.formatted(second, first))) {
                    assertThat(describeResult(parser::parseStatements, sql))
                            .as(sql)
                            .isEqualTo(describeResult(SqlParser::parse, sql));
                }
            }
        }
    }

    private static Object describeResult(Function<String, List<Statement>> parser, String sql) {
        try {
            DataStatement query = (DataStatement) parser.apply(sql).getFirst();
            return Arrays.asList(query.kind(), query.cutHint(), query.parameterCount(), query.shape());
        } catch (SonmarException e) {
            return e.getMessage();
        }
    }
}
