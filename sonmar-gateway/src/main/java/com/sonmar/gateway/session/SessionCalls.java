package com.sonmar.gateway.session;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BatchStream;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.gateway.session.ClusterSessions.GatewayActivity;
import com.sonmar.pgwire.Client;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs the functions that act on sessions. The engine may evaluate an expression on any node and any number of times, so
 * these are supported only as items of the outermost select list: the plan returns their arguments, and the gateway
 * makes one call for each result row.
 */
final class SessionCalls {
    private static final Set<String> FUNCTIONS = Set.of("pg_cancel_backend", "pg_terminate_backend", "set_config");
    private static final DataType ARGUMENTS_TYPE = DataType.ofArray(DataType.TEXT);

    private final GatewaySession session;
    private final Map<Integer, Expression.Call> callsByColumn = new HashMap<>();
    private @Nullable List<GatewayActivity> activities;

    SessionCalls(GatewaySession session) {
        this.session = session;
    }

    /** Returns the rows of {@code plan}, which {@code runner} executes. */
    BatchStream runPlan(PlanNode plan, Function<PlanNode, BatchStream> runner) {
        PlanNode rewritten = switch (plan) {
            case PlanNode.Project project -> new PlanNode.Project(project.input(), replaceCalls(project.expressions()));
            case PlanNode.Values values
            when values.rows().size() == 1 -> {
                List<Expression> row = replaceCalls(values.rows().getFirst());
                yield new PlanNode.Values(row.stream().map(Expression::type).toList(), List.of(row));
            }
            default -> plan;
        };
        if (callsByColumn.isEmpty()) {
            return runner.apply(plan);
        }
        return BatchStream.of(
                runner.apply(rewritten).readAll().stream().map(this::runCalls).toList());
    }

    /** Returns whether the plan of {@link #runPlan} has acted on a session. */
    boolean hasCalls() {
        return !callsByColumn.isEmpty();
    }

    private List<Expression> replaceCalls(List<Expression> outputs) {
        List<Expression> replaced = new ArrayList<>(outputs);
        for (int column = 0; column < outputs.size(); column++) {
            if (outputs.get(column) instanceof Expression.Call call && FUNCTIONS.contains(call.function())) {
                callsByColumn.put(column, call);
                replaced.set(
                        column,
                        new Expression.Call(
                                "array",
                                call.arguments().stream()
                                        .map(argument -> Expressions.cast(argument, DataType.TEXT))
                                        .toList(),
                                ARGUMENTS_TYPE));
            }
        }
        return replaced;
    }

    private Batch runCalls(Batch batch) {
        List<Vector> columns = new ArrayList<>(batch.columns());
        callsByColumn.forEach((column, call) -> {
            VectorBuilder results = new VectorBuilder(call.type(), batch.rowCount());
            for (int row = 0; row < batch.rowCount(); row++) {
                List<?> arguments =
                        (List<?>) Objects.requireNonNull(batch.getColumn(column).getObject(row));
                results.appendObject(
                        arguments.getFirst() == null
                                ? null
                                : runCall(call.function(), arguments).object());
            }
            columns.set(column, results.build());
        });
        return new Batch(columns, batch.rowCount());
    }

    private Value runCall(String function, List<?> arguments) {
        String first = String.valueOf(arguments.getFirst());
        if (!function.equals("set_config")) {
            return Value.ofBoolean(signalSession(Integer.parseInt(first), function.equals("pg_terminate_backend")));
        }
        session.getClient().checkKeepsSession("set_config()");
        session.setVariable(
                first,
                Objects.toString(arguments.get(1), null),
                String.valueOf(arguments.get(2)).equals("true"));
        return Value.ofText(session.getVariables().findValue(first).orElseThrow());
    }

    private boolean signalSession(int processId, boolean terminates) {
        if (activities == null) {
            activities = session.listSessions();
        }
        List<GatewayActivity> matches = activities.stream()
                .filter(match -> match.activity().processId() == processId)
                .toList();
        if (matches.size() != 1) {
            session.sendNotice(
                    Client.Severity.WARNING,
                    SqlState.WARNING,
                    "PID %d belongs to %d sessions".formatted(processId, matches.size()));
            return false;
        }
        if (matches.getFirst().activity().userId() != session.getUser().id()) {
            session.getPermissions().checkSuperuser();
        }
        return session.getServices().sessions().signalSession(matches.getFirst(), terminates);
    }
}
