package com.sonmar.gateway.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.PlanExecutor;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.metadata.Role;
import com.sonmar.sql.Planner;
import com.sonmar.sql.parser.SqlParser;
import com.sonmar.sql.statement.BoundStatement;
import com.sonmar.sql.statement.TableLookup;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class SystemTablesTest {
    private final AtomicInteger readCount = new AtomicInteger();
    private final SystemTable<Integer> table = new SystemTable<Integer>(
                    "sonmar.numbers", _ -> List.of(readCount.incrementAndGet(), 7))
            .addColumn("number", DataType.INTEGER, number -> number)
            .addColumn("created_at", DataType.TIMESTAMPTZ, Instant::ofEpochSecond)
            .addColumn("age", DataType.INTERVAL, Duration::ofMinutes)
            .addColumn("labels", DataType.ofArray(DataType.TEXT), number -> List.of(Role.LOG, number));

    @Test
    void computesRowsOncePerStatement() {
        String sql = """
                SELECT string FROM (SELECT concat_ws('|', a.number, a.created_at, b.age, b.labels) AS string
                FROM sonmar.numbers a JOIN sonmar.numbers b USING (number) WHERE a.number < 7) t""";
        assertThat(queryText(sql)).isEqualTo("1|1970-01-01 00:00:01+00|00:01:00|{LOG,1}");
        assertThat(queryText(sql)).isEqualTo("2|1970-01-01 00:00:02+00|00:02:00|{LOG,2}");
    }

    private String queryText(String sql) {
        SystemTables tables = new SystemTables();
        tables.register(table);
        TableLookup lookup = new TableLookup() {
            @Override
            public Optional<TableDefinition> findTable(String name) {
                return Optional.empty();
            }

            @Override
            public Optional<List<Column>> findSystemTable(String qualifiedName) {
                return tables.findTable(qualifiedName).map(SystemTable::getColumns);
            }
        };
        PlanNode plan =
                ((BoundStatement.Query) new Planner().plan(SqlParser.parse(sql).getFirst(), lookup, List.of())).plan();
        return new PlanExecutor(null, null, new EvaluationContext(0, "UTC", "cut"), 1 << 20)
                .execute(tables.inlineRows(plan, null))
                .readNext()
                .getColumn(0)
                .getObject(0)
                .toString();
    }
}
