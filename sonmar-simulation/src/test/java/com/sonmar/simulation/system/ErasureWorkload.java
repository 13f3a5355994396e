package com.sonmar.simulation.system;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.gateway.security.User;
import com.sonmar.simulation.environment.Scheduler;
import com.sonmar.simulation.system.SystemHistory.Kind;
import com.sonmar.simulation.system.SystemHistory.Outcome;
import com.sonmar.simulation.system.SystemHistory.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Concurrent erasures and MERGE statements on {@link RowGroup}s, in tables that have a summary and row policies. */
final class ErasureWorkload implements SqlWorkload {
    /** Append-only, so each UPDATE, DELETE and MERGE of stored rows is an erasure. */
    static final String VISITS = "visits";

    /** Keyed. */
    static final String BALANCES = "balances";

    static final String RESTRICTED_USER = "analyst";

    private static final List<String> TABLES = List.of(VISITS, BALANCES);
    private static final int INITIAL_GROUP_COUNT = 4;
    private static final int MAX_RERUN_AGE = 30;
    private static final String UPDATE_ACTION = "WHEN MATCHED THEN UPDATE SET amount = t.amount + s.amount";
    private static final String INSERT_ACTION =
            "WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.source, s.amount, s.created_at)";

    private final SystemCluster cluster;
    private final Scheduler scheduler;
    private final RecordingClient client;
    private final ClientPool clients;
    private final List<RowGroup> groups = new ArrayList<>();

    /** Those whose inserts are acknowledged, so that none can follow a delete, and that have no acknowledged delete. */
    private final List<RowGroup> activeGroups = new ArrayList<>();

    private final List<GroupRead> reads = new ArrayList<>();

    ErasureWorkload(SystemCluster cluster, RecordingClient client) {
        this.cluster = cluster;
        this.client = client;
        scheduler = cluster.scheduler;
        clients = new ClientPool(cluster);
    }

    @Override
    public void createTables() {
        client.executeUntilSuccess("CREATE USER " + RESTRICTED_USER);
        client.executeUntilSuccess(Tables.createTable("hidden_groups"));
        client.executeUntilSuccess("GRANT READ ON hidden_groups TO " + RESTRICTED_USER);
        for (String table : TABLES) {
            Stream.of(
                            Tables.createTable(table),
                            "CREATE MATERIALIZED VIEW %1$s_totals AS SELECT source, count(*), sum(amount) FROM %1$s GROUP BY source"
                                    .formatted(table),
                            "GRANT READ ON %s TO %s".formatted(table, RESTRICTED_USER),
                            "ALTER TABLE %s ENABLE ROW LEVEL SECURITY".formatted(table),
                            "CREATE POLICY unlisted ON %s USING (source NOT IN (SELECT id FROM hidden_groups))"
                                    .formatted(table))
                    .forEach(client::executeUntilSuccess);
            for (int index = 0; index < INITIAL_GROUP_COUNT; index++) {
                insertGroup(table, clients.drawAttempts());
            }
            client.executeUntilSuccess(Tables.formatCall("tier", table));
        }
    }

    @Override
    public CompletableFuture<Void> start() {
        List<Runnable> inserts = List.of(() -> insertGroup(drawTable(), clients.drawAttempts()));
        List<Runnable> changes = List.of(
                () -> changeActiveGroup(group -> updateGroup(group, clients.drawAttempts())),
                () -> changeActiveGroup(group -> updateGroup(group, clients.drawAttempts())),
                () -> changeActiveGroup(group -> deleteGroup(group, clients.drawAttempts())),
                () -> changeActiveGroup(this::changeGroupTwice));
        List<Runnable> queries = List.of(
                () -> readTable(drawTable(), drawUser(), clients.drawGateway()),
                () -> readTable(drawTable(), drawUser(), clients.drawGateway()),
                this::rerunRecentRead);
        List<Runnable> procedures = Stream.of("tier", "compact", "expire")
                .<Runnable>map(procedure ->
                        () -> client.execute(Tables.formatCall(procedure, drawTable()), clients.drawGateway()))
                .toList();
        return CompletableFuture.allOf(
                clients.startClient(inserts, 1500),
                clients.startClient(changes, 2000),
                clients.startClient(changes, 2000),
                clients.startClient(queries, 500),
                clients.startClient(queries, 500),
                clients.startClient(procedures, 4000),
                clients.startClient(List.of(() -> changeActiveGroup(this::restrictGroup)), 6000));
    }

    @Override
    public void stop() {
        clients.stopClients();
    }

    @Override
    public void verifyProgress() {
        for (String table : TABLES) {
            client.retryUntilSuccess("an insert into " + table, gateway -> insertGroup(table, List.of(gateway)));
            RowGroup group = activeGroups.getLast();
            client.retryUntilSuccess(
                    "an update of " + group,
                    gateway -> group.hasUnusedAmount() && updateGroup(group, List.of(gateway)));
            client.retryUntilSuccess("a delete of " + group, gateway -> deleteGroup(group, List.of(gateway)));
            Stream.of("tier", "compact", "expire")
                    .forEach(procedure -> client.executeUntilSuccess(Tables.formatCall(procedure, table)));
        }
        Stream.concat(cluster.gateways.stream(), cluster.workers.stream()).forEach(host -> host.crash(Duration.ZERO));
        Futures.sleep(Duration.ofMillis(100));
        for (String table : TABLES) {
            for (String userName : List.of(User.ADMIN.name(), RESTRICTED_USER)) {
                client.retryUntilSuccess("a read of " + table, gateway -> readTable(table, userName, gateway));
            }
        }
    }

    @Override
    public void checkPromises() {
        new ErasureChecker(groups, reads).checkPromises();
        new PromiseChecker(client.history, cluster.observedLog).checkPromises();
    }

    @Override
    public List<?> listReads() {
        return reads;
    }

    @Override
    public long countReruns() {
        return reads.stream().filter(read -> read.original() != null).count();
    }

    /** A key gets two concurrent MERGE statements, of which one must insert and the other update. */
    private boolean insertGroup(String table, List<RoleHost> gateways) {
        RowGroup group = new RowGroup(table, groups.size());
        groups.add(group);
        long amount = group.allocateAmount();
        boolean isAcknowledged;
        if (table.equals(BALANCES)) {
            long otherAmount = group.allocateAmount();
            CompletableFuture<Boolean> other =
                    cluster.client.submit(() -> upsertGroup(group, otherAmount, clients.drawAttempts()));
            boolean isFirstAcknowledged = upsertGroup(group, amount, gateways);
            isAcknowledged = other.join() && isFirstAcknowledged;
        } else if (scheduler.drawChance(0.5)) {
            isAcknowledged = upsertGroup(group, amount, gateways);
        } else {
            isAcknowledged =
                    sendAddition(group, amount, "INSERT INTO " + table + " " + group.formatValues(amount), gateways);
        }
        if (isAcknowledged) {
            activeGroups.add(group);
        }
        return isAcknowledged;
    }

    private boolean upsertGroup(RowGroup group, long amount, List<RoleHost> gateways) {
        return sendAddition(group, amount, formatMerge(group, amount, UPDATE_ACTION + " " + INSERT_ACTION), gateways);
    }

    private boolean updateGroup(RowGroup group, List<RoleHost> gateways) {
        long amount = group.allocateAmount();
        String sql = scheduler.drawChance(0.5)
                ? formatMerge(group, amount, UPDATE_ACTION)
                : "UPDATE %s SET amount = amount + %d WHERE source = %d".formatted(group.table, amount, group.number);
        return sendAddition(group, amount, sql, gateways);
    }

    private boolean deleteGroup(RowGroup group, List<RoleHost> gateways) {
        String sql = scheduler.drawElement(List.of(
                "DELETE FROM %s WHERE source = %d".formatted(group.table, group.number),
                "DELETE FROM %s WHERE %s".formatted(group.table, group.formatTimeRange()),
                formatMerge(group, 0, "WHEN MATCHED THEN DELETE")));
        RowGroup.Change change = sendChange(group, sql, gateways);
        group.deletes.add(change);
        boolean isAcknowledged = change.write().outcome() == Outcome.ACKNOWLEDGED;
        if (isAcknowledged) {
            activeGroups.remove(group);
        }
        return isAcknowledged;
    }

    /** The statements are concurrent, and so conflict. */
    private void changeGroupTwice(RowGroup group) {
        CompletableFuture<Boolean> other = cluster.client.submit(() -> scheduler.drawChance(0.3)
                ? deleteGroup(group, clients.drawAttempts())
                : group.hasUnusedAmount() && updateGroup(group, clients.drawAttempts()));
        updateGroup(group, clients.drawAttempts());
        other.join();
    }

    /** Hides the group by a policy of its own, or by a row that the subquery of the table's first policy reads. */
    private void restrictGroup(RowGroup group) {
        String sql = scheduler.drawChance(0.5)
                ? "INSERT INTO hidden_groups (id) VALUES (%d)".formatted(group.number)
                : "CREATE POLICY restriction_%d ON %s AS RESTRICTIVE USING (source <> %d)"
                        .formatted(scheduler.getNanos(), group.table, group.number);
        group.restrictions.add(
                sendChange(group, sql, List.of(clients.drawGateway())).write());
    }

    /** Half of the changes are followed by a read at once, which a stale cut, view or summary would fail. */
    private void changeActiveGroup(Consumer<RowGroup> change) {
        List<RowGroup> candidates =
                activeGroups.stream().filter(RowGroup::hasUnusedAmount).toList();
        if (!candidates.isEmpty()) {
            RowGroup group = scheduler.drawElement(candidates);
            change.accept(group);
            if (scheduler.drawChance(0.5)) {
                readTable(group.table, drawUser(), clients.drawGateway());
            }
        }
    }

    private boolean sendAddition(RowGroup group, long amount, String sql, List<RoleHost> gateways) {
        RowGroup.Change change = sendChange(group, sql, gateways);
        group.additions.add(new RowGroup.Addition(amount, change));
        return change.write().outcome() == Outcome.ACKNOWLEDGED;
    }

    private RowGroup.Change sendChange(RowGroup group, String sql, List<RoleHost> gateways) {
        List<String> tags = new ArrayList<>();
        Write write = client.sendWrite(Kind.TRANSACTION, group.table, List.of(group.number), sql, gateways, tags::add);
        return new RowGroup.Change(sql, write, tags);
    }

    /** Reads the rows, a panel that repeats, or an aggregate whose time bound is new and splits a day. */
    private boolean readTable(String table, String userName, RoleHost gateway) {
        if (scheduler.drawChance(0.25)) {
            return runQuery(new GroupRead.Selection(table, false, null), userName, null, gateway);
        }
        RowGroup oldestGroup = scheduler.drawChance(0.5) ? null : scheduler.drawElement(groups);
        return runQuery(new GroupRead.Selection(table, true, oldestGroup), userName, null, gateway);
    }

    private void rerunRecentRead() {
        List<GroupRead> candidates = reads.reversed().stream()
                .filter(read -> read.original() == null && !read.isRestricted())
                .limit(MAX_RERUN_AGE)
                .toList();
        if (!candidates.isEmpty()) {
            GroupRead original = scheduler.drawElement(candidates);
            runQuery(original.selection(), drawUser(), original, clients.drawGateway());
        }
    }

    private boolean runQuery(
            GroupRead.Selection selection, String userName, @Nullable GroupRead original, RoleHost gateway) {
        Map<String, String> settings = new HashMap<>();
        settings.put("sonmar.cache", scheduler.drawChance(0.8) ? "on" : "off");
        if (original != null) {
            settings.put("sonmar.cut", original.result().cut().toToken());
        }
        long startNanos = scheduler.getNanos();
        String sql = selection.toSql();
        return client.call(
                        gateway,
                        sql,
                        original == null ? startNanos : original.startNanos(),
                        service -> service.query(userName, settings, sql))
                .map(result -> reads.add(new GroupRead(
                        selection,
                        userName.equals(RESTRICTED_USER),
                        startNanos,
                        scheduler.getNanos(),
                        result,
                        original)))
                .isPresent();
    }

    private static String formatMerge(RowGroup group, long amount, String actions) {
        return "MERGE INTO %s t USING (%s) s (id, source, amount, created_at) ON t.id = s.id %s"
                .formatted(group.table, group.formatValues(amount), actions);
    }

    private String drawTable() {
        return scheduler.drawChance(0.65) ? VISITS : BALANCES;
    }

    private String drawUser() {
        return scheduler.drawChance(0.3) ? RESTRICTED_USER : User.ADMIN.name();
    }
}
