package com.sonmar.gateway.session;

import com.google.common.collect.Streams;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BatchStream;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.metrics.RefreshStage;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.coordinator.PinnedCut;
import com.sonmar.coordinator.QueryOptions;
import com.sonmar.coordinator.QueryStatistics;
import com.sonmar.execution.RandomCalls;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.gateway.schema.CatalogLookup;
import com.sonmar.gateway.schema.SearchPath;
import com.sonmar.gateway.security.Permissions;
import com.sonmar.gateway.security.Reader;
import com.sonmar.gateway.session.SessionCuts.Lease;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogEdit;
import com.sonmar.pgwire.PositionedException;
import com.sonmar.pgwire.ResultColumn;
import com.sonmar.pgwire.SessionStatement;
import com.sonmar.pgwire.SessionStatement.Description;
import com.sonmar.pgwire.StatementResult;
import com.sonmar.sql.statement.BoundStatement;
import com.sonmar.sql.statement.DataStatement;
import com.sonmar.sql.statement.DataStatement.Kind;
import com.sonmar.sql.statement.SessionValue;
import com.sonmar.sql.statement.TableLookup;
import com.sonmar.sql.syntax.SqlException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A statement that resolves its cut first, and is then planned against that cut's catalog, on every execution. */
final class PlannedStatement implements SessionStatement {
    /** It is too long to name a saved cut, so its use fails. An empty value would select a fresh cut. */
    private static final String NO_TOKEN = "none: the query has read uncommitted changes of its transaction.";

    private final GatewaySession session;
    private final DataStatement statement;
    private final String sql;
    private final long shapeHash;
    private List<DataType> parameterTypes = List.of();
    private @Nullable CachedPlan cachedPlan;
    private boolean outlivesTransaction;

    /** Whether {@link #parameterTypes} are those of a committed attempt, which could round the values of a new write. */
    private boolean isRetry;

    /** The session's zone when the statement was prepared, which its {@code timestamptz} literals keep. */
    private @Nullable String preparedTimeZone;

    private record CachedPlan(
            Catalog catalog,
            Reader reader,
            SearchPath searchPath,
            @Nullable String literalTimeZone,
            BoundStatement bound) {}

    PlannedStatement(GatewaySession session, DataStatement statement, String sql) {
        this.session = session;
        this.statement = statement;
        this.sql = sql;
        shapeHash = isRead() ? QueryAdmission.hashShape(sql) : 0;
    }

    @Override
    public Description describe(List<DataType> declaredTypes) {
        session.checkNotFailed();
        parameterTypes = declaredTypes;
        preparedTimeZone = session.getTimeZone();
        cachedPlan = null;
        SessionCuts cuts = session.getCuts();
        try (Lease lease =
                acquireCut(() -> new Lease(isRead() ? cuts.getSharedQueryCut() : cuts.getSharedCut(), false))) {
            BoundStatement bound = planStatement(lease.pinnedCut());
            parameterTypes = listParameterTypes(bound, declaredTypes);
            return new Description(
                    parameterTypes,
                    bound instanceof BoundStatement.Query query ? getColumns(query) : findReturnedColumns(bound));
        }
    }

    /** Takes the place of {@link #describe}, which has returned {@code types} for an earlier instance in {@code timeZone}. */
    void restoreDescription(List<DataType> types, String timeZone) {
        parameterTypes = types;
        preparedTimeZone = timeZone;
    }

    /** Implements {@link #findRetry()} for a write, after a call of {@link #describe} with {@code declaredTypes} at {@code describedVersion} of the catalog. */
    @Nullable
    Retry createRetry(List<DataType> declaredTypes, long describedVersion) {
        if (parameterTypes.equals(declaredTypes)) {
            return null;
        }
        CommittedKeys keys = createCommittedKeys();
        OptionalLong version = keys.findCommittedVersion(statement);
        // A statement that was described before the commit may be that of the first attempt.
        if (version.isEmpty() || version.getAsLong() >= describedVersion) {
            return null;
        }
        PlannedStatement retry = new PlannedStatement(session, statement, sql);
        retry.isRetry = true;
        retry.preparedTimeZone = preparedTimeZone;
        retry.parameterTypes = declaredTypes;
        LongFunction<Optional<List<DataType>>> inferTypes =
                planVersion -> keys.planAtVersion(OptionalLong.of(planVersion), retry::planWithCatalog)
                        .map(bound -> listParameterTypes(bound, declaredTypes));
        List<DataType> firstTypes = inferTypes.apply(version.getAsLong()).orElse(parameterTypes);
        // Types that result from the transaction's own DDL are those of every attempt.
        if (firstTypes.equals(parameterTypes)
                || !inferTypes.apply(describedVersion).equals(Optional.of(parameterTypes))) {
            return null;
        }
        retry.parameterTypes = firstTypes;
        return new Retry(retry, firstTypes);
    }

    private CommittedKeys createCommittedKeys() {
        return new CommittedKeys(session, session.getServices().catalogStore().getCached());
    }

    /** A client may declare parameters that the text does not use. */
    private static List<DataType> listParameterTypes(BoundStatement bound, List<DataType> declaredTypes) {
        List<DataType> types = new ArrayList<>(bound.parameters().types());
        types.addAll(declaredTypes.subList(Math.min(types.size(), declaredTypes.size()), declaredTypes.size()));
        return List.copyOf(types);
    }

    @Override
    public boolean commitsWriteGroup() {
        return statement.kind() == Kind.CALL;
    }

    /** Call it for the query of a cursor WITH HOLD, which needs its own pin of the transaction's cut. */
    void setOutlivesTransaction(boolean outlivesTransaction) {
        this.outlivesTransaction = outlivesTransaction;
    }

    @Override
    public StatementResult execute(List<Value> parameters) {
        session.checkNotFailed();
        if (parameters.size() < statement.parameterCount()) {
            throw SqlState.UNDEFINED_PARAMETER.toException("there is no parameter $%d", statement.parameterCount());
        }
        session.reserveParameterMemory(sql, parameters);
        return session.executeLogged(sql, () -> isRead() ? executeRead(_ -> parameters) : executeWrite(parameters));
    }

    /**
     * Executes the statement with the only row of {@code argumentQuery} as its parameters. A read evaluates that at its own cut,
     * unless a hint selects the cut or both would draw the same {@code random()}. A write never evaluates it at {@code sonmar.cut}.
     */
    StatementResult executeWithArguments(PlannedStatement argumentQuery) {
        if (!isRead()) {
            List<Value> parameters;
            SessionCuts cuts = session.getCuts();
            try (Lease lease = session.getTransaction().isRepeatableRead()
                    ? new Lease(cuts.getTransactionCutForWrite(), false)
                    : new Lease(cuts.takeFreshCut(), true)) {
                session.synchronizePermissions();
                parameters = toParameters(argumentQuery.startAtCut(lease.pinnedCut()));
            }
            return execute(parameters);
        }
        return statement.cutHint() == null && !argumentQuery.callsRandom()
                ? session.executeLogged(sql, () -> executeRead(cut -> toParameters(argumentQuery.startAtCut(cut))))
                : execute(toParameters(((StatementResult.Rows) argumentQuery.execute(List.of())).batches()));
    }

    private boolean callsRandom() {
        try (Lease lease = acquireCut(() -> new Lease(session.getCuts().getSharedQueryCut(), false))) {
            return Plans.containsNode(
                    ((BoundStatement.Query) planStatement(lease.pinnedCut())).plan(),
                    node -> Plans.getExpressions(node).stream().anyMatch(RandomCalls::containsCall));
        }
    }

    private BatchStream startAtCut(PinnedCut cut) {
        return startQuery((BoundStatement.Query) planStatement(cut), List.of(), cut);
    }

    private List<Value> toParameters(BatchStream batches) {
        Batch row = Batch.concatenate(parameterTypes, batches.readAll());
        return Streams.zip(
                        parameterTypes.stream(),
                        row.columns().stream(),
                        (type, column) -> new Value(type, column.getObject(0)))
                .toList();
    }

    private StatementResult executeWrite(List<Value> parameters) {
        if (isRetry && createCommittedKeys().findCommittedVersion(statement).isEmpty()) {
            throw SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException(
                    "the parameters were bound for a retry, and the idempotency key has changed or expired since; bind them again");
        }
        if (statement.kind() == Kind.CALL) {
            session.getCuts().releaseCutBeforeWrite();
        }
        PinnedCut planningCut = session.getCuts().getPlanningCut();
        BoundStatement bound = planStatement(planningCut);
        if (!writesTemporaryTable(bound)) {
            session.getTransaction().checkWritable(statement.kind().name().replace('_', ' '));
        }
        List<Value> values =
                createContext(session.getCuts().getSharedCut()).collectParameterValues(bound.parameters(), parameters);
        StatementResult result = switch (bound) {
            case BoundStatement.Call call -> {
                if (!session.getPermissions().isSuperuser()) {
                    // A table's procedures add catalog versions.
                    session.getServices().catalogStore().checkRoomForDdl(List.of(CatalogEdit.NONE));
                }
                new Procedures(session).callProcedure(call, values);
                yield new StatementResult.Completion("CALL");
            }
            case BoundStatement.CreateTable create
            when create.query() == null -> {
                new SchemaStatements(session).createTable(create);
                yield new StatementResult.Completion("CREATE TABLE", true);
            }
            default -> {
                WriteStatements writes = new WriteStatements(session);
                String tag = writes.addWrite(statement, bound, values);
                new WriteNameCheck(session, this).checkSources(bound, planningCut.getCatalog());
                yield writes.createResult(tag, findReturnedColumns(bound));
            }
        };
        session.getAudit().recordStatement(statement, bound, sql, parameters);
        return result;
    }

    /** As in PostgreSQL, a read-only transaction may change the rows of a temporary table. */
    private boolean writesTemporaryTable(BoundStatement bound) {
        TableDefinition table = switch (bound) {
            case BoundStatement.Insert insert -> insert.table();
            case BoundStatement.Update update -> update.table();
            case BoundStatement.Delete delete -> delete.table();
            case BoundStatement.Merge merge -> merge.table();
            case BoundStatement.CopyFrom copy -> copy.table();
            default -> null;
        };
        return table != null && session.getSearchPath().isTemporaryRelation(table.name());
    }

    private boolean isRead() {
        return statement.kind().isRead();
    }

    private StatementResult executeRead(Function<PinnedCut, List<Value>> parameters) {
        session.getLoadTicket().startQuery(shapeHash);
        // A COPY writes to the connection, which an interrupt would close.
        return statement.kind() == Kind.COPY_TO
                ? admitAndRead(parameters)
                : session.getLoadTicket().runInterruptibly(() -> admitAndRead(parameters));
    }

    private StatementResult admitAndRead(Function<PinnedCut, List<Value>> parameters) {
        long startNanos = System.nanoTime();
        boolean hasFreshCut =
                findCutToken() == null && !session.getTransaction().isRepeatableRead();
        try (QueryAdmission.Permit permit = session.getServices().admission().requestPermit(shapeHash, hasFreshCut)) {
            if (!permit.isGranted()) {
                // The cut of an earlier Describe would age in the queue.
                session.getCuts().releaseSharedCut();
                session.getLoadTicket().awaitPermit(permit);
            }
            RefreshStage.ADMISSION.recordSince(startNanos);
            StatementResult result = readAtCut(parameters, startNanos);
            permit.recordSuccess();
            if (session.hasScannedTables()) {
                session.getLoadTicket().recordSuccess(shapeHash);
            } else {
                session.getLoadTicket().recordSystemQuery(shapeHash);
            }
            return result;
        }
    }

    private StatementResult readAtCut(Function<PinnedCut, List<Value>> parameters, long startNanos) {
        Lease acquired = acquireCut(() -> new Lease(session.getCuts().takeFreshCut(), true));
        Lease lease = outlivesTransaction && !acquired.owner()
                ? new Lease(
                        session.getServices()
                                .cutResolver()
                                .resolveRetainedCut(acquired.pinnedCut().getCut()),
                        true)
                : acquired;
        BoundStatement bound;
        BoundStatement.Query query;
        BatchStream batches;
        try {
            bound = RefreshStage.PLANNING.recordCall(() -> planStatement(lease.pinnedCut()));
            query = bound instanceof BoundStatement.CopyTo copy ? copy.query() : (BoundStatement.Query) bound;
            long executionStartNanos = System.nanoTime();
            batches = startQuery(query, parameters.apply(lease.pinnedCut()), lease.pinnedCut());
            RefreshStage.EXECUTION.recordSince(executionStartNanos);
        } catch (RuntimeException | Error e) {
            lease.close();
            throw e;
        }
        BatchStream stream =
                new QueryStream(batches, lease, session.getServices().metrics(), startNanos);
        if (bound instanceof BoundStatement.CopyTo copy) {
            try (stream) {
                CopyWriter writer = new CopyWriter(getColumns(query), copy.options(), session.getTimeZone());
                return new StatementResult.Completion("COPY " + writer.copyRows(stream, session.getClient()));
            }
        }
        return new StatementResult.Rows(
                getColumns(query),
                stream,
                rowCount -> query.plan() instanceof PlanNode.Explain ? "EXPLAIN" : "SELECT " + rowCount);
    }

    private BatchStream startQuery(BoundStatement.Query query, List<Value> parameters, PinnedCut cut) {
        Transaction transaction = session.getTransaction();
        boolean hasToken = findCutToken() != null;
        transaction.startQuery(query.plan(), hasToken ? null : cut);
        session.setLastQueryPlan(query.plan());
        if (query.parameters().sessionValues().contains(new SessionValue.WriteNonce())) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                    "gen_random_uuid() is supported only in writes, because a query's rerun at its cut must return the same rows");
        }
        if (query.plan() instanceof PlanNode.Explain) {
            new PolicySubqueries(session).checkExplainable(query.parameters());
        }
        StatementContext context = createContext(cut);
        PlanNode plan = context.bindPlan(query.plan(), context.collectParameterValues(query.parameters(), parameters));
        SessionVariables variables = session.getVariables();
        Optional<PlanNode> overlaid = hasToken ? Optional.empty() : transaction.overlayChanges(plan, cut);
        variables.overwriteValue(
                SessionVariable.LAST_CUT,
                overlaid.isPresent() ? NO_TOKEN : session.getCuts().formatToken(cut));
        QueryOptions options = new QueryOptions(
                session.getUser().name(),
                session.getTimeZone(),
                variables.isOn(SessionVariable.CACHE) && overlaid.isEmpty(),
                new QueryStatistics.Statement(session.getUserId(), shapeHash, sql));
        long startNanos = System.nanoTime();
        SessionCalls calls = new SessionCalls(session);
        BatchStream rows = calls.runPlan(
                overlaid.orElse(plan),
                runnable -> session.getServices().queryRunner().run(runnable, cut, options));
        if (statement.kind() == Kind.QUERY
                && !hasToken
                && options.cacheEnabled()
                && !calls.hasCalls()
                && session.hasScannedTables()) {
            session.getServices()
                    .recentQueries()
                    .recordQuery(session, shapeHash, sql, parameters, System.nanoTime() - startNanos);
        }
        return rows;
    }

    /** Returns, for a read, the cut of the hint, of {@code sonmar.cut} or of the transaction; otherwise a fresh one. */
    private Lease acquireCut(Supplier<Lease> freshCut) {
        return isRead() ? session.acquireReadCut(findCutToken(), freshCut) : freshCut.get();
    }

    private @Nullable String findCutToken() {
        return statement.cutHint() != null
                ? statement.cutHint()
                : session.getVariables().getValueIfSet(SessionVariable.CUT);
    }

    private StatementContext createContext(PinnedCut cut) {
        return isRead() && findCutToken() != null
                ? new StatementContext(session, cut, cut.getCatalog(), false)
                : StatementContext.createInTransaction(session, cut);
    }

    private BoundStatement planStatement(PinnedCut cut) {
        Catalog catalog = createContext(cut).catalog();
        Reader reader = createReader(catalog, cut);
        SearchPath searchPath = session.getSearchPath(reader.permissions());
        String literalTimeZone = findLiteralTimeZone();
        if (cachedPlan == null
                || !cachedPlan.reader().equals(reader)
                || !cachedPlan.searchPath().equals(searchPath)
                || !cachedPlan.catalog().equals(catalog)
                || !Objects.equals(cachedPlan.literalTimeZone(), literalTimeZone)) {
            try {
                cachedPlan =
                        new CachedPlan(catalog, reader, searchPath, literalTimeZone, planForReader(catalog, reader));
            } catch (SqlException e) {
                // This plan is not cached, since it holds only for the current idempotency key.
                return checkPrivileges(
                        reader,
                        new CommittedKeys(session, catalog)
                                .planRetry(
                                        statement,
                                        this::planWithCatalog,
                                        new PositionedException(e, e.getPosition(sql))));
            }
        }
        return checkPrivileges(reader, cachedPlan.bound());
    }

    private @Nullable String findLiteralTimeZone() {
        return session.getTimeZone().equals(preparedTimeZone) ? null : preparedTimeZone;
    }

    /** The objects of a transaction's DDL have their IDs only in {@code catalog}, which is what the statement sees at {@code cut}. */
    private Reader createReader(Catalog catalog, PinnedCut cut) {
        boolean isFreshDraft =
                !catalog.equals(cut.getCatalog()) && !session.getTransaction().isRepeatableRead();
        return createReader(isFreshDraft ? new Permissions(session.getUser(), catalog) : session.getPermissions());
    }

    private Reader createReader(Permissions permissions) {
        return new Reader(
                permissions,
                !session.getVariables().isOn(SessionVariable.ROW_SECURITY),
                isRead() && findCutToken() != null);
    }

    BoundStatement planWithCatalog(Catalog catalog) {
        return planForReader(catalog, createReader(session.getPermissions()));
    }

    private BoundStatement planForReader(Catalog catalog, Reader reader) {
        TableLookup tables = new CatalogLookup(
                catalog, session.getServices().systemTables(), session.getSearchPath(reader.permissions()), reader);
        return session.getServices().planner().plan(statement, tables, parameterTypes, findLiteralTimeZone());
    }

    private static BoundStatement checkPrivileges(Reader reader, BoundStatement bound) {
        StatementPrivileges.checkStatement(bound, reader.permissions());
        return bound;
    }

    private static List<ResultColumn> getColumns(BoundStatement.Query query) {
        return toResultColumns(query.columns());
    }

    private static @Nullable List<ResultColumn> findReturnedColumns(BoundStatement write) {
        return write.returning() instanceof BoundStatement.Returning returning
                ? toResultColumns(returning.columns())
                : null;
    }

    private static List<ResultColumn> toResultColumns(List<BoundStatement.OutputColumn> columns) {
        return columns.stream()
                .map(column -> new ResultColumn(column.name(), column.type()))
                .toList();
    }
}
