package com.sonmar.gateway.session;

import com.sonmar.common.type.DataType;
import com.sonmar.gateway.session.ClusterSessions.GatewayActivity;
import com.sonmar.gateway.system.SystemTable;
import java.time.Instant;

/** {@code sonmar.queries}: the running statements of every gateway that replies. */
public final class QueryTable {
    private QueryTable() {}

    public static SystemTable<GatewayActivity> createTable(SessionServices services) {
        return new SystemTable<>(
                        "sonmar.queries",
                        context ->
                                services
                                        .sessions()
                                        .listSessions(services.getPermissions(context.getUser()), _ -> {})
                                        .stream()
                                        .filter(session ->
                                                session.activity().state().equals("active"))
                                        .toList())
                .addColumn(
                        "pid", DataType.INTEGER, session -> session.activity().processId())
                .addColumn(
                        "gateway", DataType.TEXT, session -> session.gateway().name())
                .addColumn(
                        "user_name",
                        DataType.TEXT,
                        session -> session.activity().userName())
                .addColumn(
                        "application_name",
                        DataType.TEXT,
                        session -> session.activity().applicationName())
                .addColumn(
                        "started_at",
                        DataType.TIMESTAMPTZ,
                        session -> Instant.ofEpochMilli(session.activity().stateChangeMillis()))
                .addColumn("query", DataType.TEXT, session -> session.activity().query());
    }
}
