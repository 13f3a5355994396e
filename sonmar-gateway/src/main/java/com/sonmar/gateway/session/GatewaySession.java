package com.sonmar.gateway.session;

import static com.google.common.base.Preconditions.checkState;
import static com.sonmar.gateway.pgcatalog.PostgresCatalog.DATABASE_NAME;
import static java.util.Objects.requireNonNull;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.CatalogObject.Account;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.coordinator.PinnedCut;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.format.TextFormat;
import com.sonmar.gateway.http.RequestClient;
import com.sonmar.gateway.schema.PendingSchemaChanges;
import com.sonmar.gateway.schema.SearchPath;
import com.sonmar.gateway.security.Permissions;
import com.sonmar.gateway.security.Roles;
import com.sonmar.gateway.security.User;
import com.sonmar.metadata.Catalog;
import com.sonmar.pgwire.Client;
import com.sonmar.pgwire.PositionedException;
import com.sonmar.pgwire.ResultColumn;
import com.sonmar.pgwire.Session;
import com.sonmar.pgwire.SessionFactory;
import com.sonmar.pgwire.SessionStatement;
import com.sonmar.pgwire.StatementResult;
import com.sonmar.pgwire.TransactionStatus;
import com.sonmar.sql.parser.SqlParser;
import com.sonmar.sql.statement.Command;
import com.sonmar.sql.statement.DataStatement;
import com.sonmar.sql.statement.Statement;
import com.sonmar.sql.syntax.SqlException;
import com.sonmar.union.Cut;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The state of one SQL connection or HTTP query. */
public final class GatewaySession implements Session {

    private static final Pattern CUT_TIME = Pattern.compile("\\d{4}-\\d\\d-\\d\\d");

    private final SessionServices services;
    private final User user;
    private final Client client;
    private final SessionVariables variables;
    private final SessionCuts cuts;
    private final Transaction transaction;
    private final SessionAudit audit;
    private final TemporarySchemas.Handle temporarySchema;
    private final LoadShedder.Ticket loadTicket;
    private final StatementMemory statementMemory =
            new StatementMemory(this::blocksOtherWrites, sql -> getClient().isRead(sql));
    private Runnable connectionRelease = () -> {};
    private boolean isLastCommitDuplicate;
    private boolean hasSeveralStatements;
    private List<TableDefinition> lastScannedTables = List.of();
    private QueryLog.@Nullable Entry logEntry;
    private QueryLog.@Nullable Entry lastExecutedEntry;

    public GatewaySession(SessionServices services, User user, Map<String, String> settings, Client client) {
        this.user = user;
        this.services = services;
        this.client = client;
        loadTicket = services.loadShedder().new Ticket();
        Account account = services.getPermissions(user).getCurrentRole();
        variables = new SessionVariables(
                services.clusterSettings(), account.profile().settings(), settings);
        variables.setIdentity(user.name(), account.superuser());
        cuts = new SessionCuts(services.cutResolver());
        temporarySchema = services.temporarySchemas().new Handle();
        audit = new SessionAudit(
                services.auditLog(), this::getUser, () -> getClient().getLoggedProcessId());
        transaction = new Transaction(services, variables, cuts, audit, temporarySchema);
    }

    /** Runs and commits one DDL statement as the built-in user. */
    public static void executeAsAdmin(SessionServices services, String sql) {
        try (GatewaySession session = new GatewaySession(services, User.ADMIN, Map.of(), new RequestClient())) {
            session.parse(sql).getFirst().execute(List.of());
            session.commitWriteGroup();
        }
    }

    public static SessionFactory createFactory(SessionServices services) {
        return (user, database, settings, client) -> {
            if (!database.equals(DATABASE_NAME)) {
                throw SqlState.INVALID_CATALOG_NAME.toException(
                        "database \"%s\" does not exist; connect to database \"%s\"", database, DATABASE_NAME);
            }
            GatewaySession session =
                    new GatewaySession(services, services.authenticator().getUser(user), settings, client);
            session.connectionRelease = services.sessions()
                    .admitConnection(services.getPermissions(session.user).getCurrentRole());
            return session;
        };
    }

    @Override
    public List<SessionStatement> parse(String sql) {
        startLogEntry(sql);
        // A refusal must come before the costs of parsing, of a cut and of planning.
        loadTicket.startQuery(QueryAdmission.hashShape(sql));
        reserveStatementMemory(sql);
        List<Statement> statements;
        try {
            statements = services.planner().parseStatements(sql);
        } catch (SqlException e) {
            throw new PositionedException(e, e.getPosition(sql));
        }
        if (statements.size() > 1) {
            MessageRetryCheck.checkStatements(this, statements);
            audit.registerMessage(sql, statements);
        }
        return IntStream.range(0, statements.size())
                .mapToObj(index -> {
                    Supplier<Statement> parser = () -> SqlParser.parse(sql).get(index);
                    Statement statement = statements.get(index);
                    return statements.size() == 1
                            ? new EvictableStatement(this, sql, statement, parser)
                            : createStatement(statement, sql, parser);
                })
                .toList();
    }

    /** Waits until the heap has room for the syntax tree and plan of {@code sql}. */
    public void reserveStatementMemory(String sql) {
        statementMemory.reserveForText(sql);
    }

    /** For a caller that records the outcome of the key itself. */
    public void clearIdempotencyKey() {
        getVariables().overwriteValue(SessionVariable.IDEMPOTENCY_KEY, "");
    }

    StatementMemory getStatementMemory() {
        return statementMemory;
    }

    void reserveParameterMemory(String sql, List<Value> parameters) {
        statementMemory.reserveForParameters(sql, parameters);
    }

    /** Returns the executable form of {@code statement}, which is the only one of {@code sql}. */
    public SessionStatement createStatement(Statement statement, String sql) {
        return createStatement(statement, sql, () -> SqlParser.parse(sql).getFirst());
    }

    /** {@code parser} parses {@code statement} from {@code sql} again. */
    SessionStatement createStatement(Statement statement, String sql, Supplier<Statement> parser) {
        return switch (statement) {
            case Command.DeclareCursor declare ->
                new DeclareStatement(this, declare, new PlannedStatement(this, declare.query(), sql), sql);
            case Command.Prepare prepare -> new PrepareStatement(this, prepare, sql, parser);
            case Command.Execute execute -> new ExecuteStatement(this, execute);
            case Command command -> new CommandStatement(this, command, sql);
            case DataStatement data -> new PlannedStatement(this, data, sql);
        };
    }

    @Override
    public long getUserId() {
        return user.id();
    }

    @Override
    public boolean hasWriteGroup() {
        return transaction.hasWriteGroup();
    }

    @Override
    public void setMoreStatements(boolean hasMoreStatements) {
        transaction.setMoreStatements(hasMoreStatements);
        hasSeveralStatements |= hasMoreStatements;
    }

    /** Returns whether the current message or pipeline may have several statements. */
    boolean hasSeveralStatements() {
        return hasSeveralStatements;
    }

    @Override
    public boolean blocksOtherWrites() {
        return transaction.hasChanges() && services.writeService().ownsLargeRequest();
    }

    @Override
    public void reportWriteGroup() {
        transaction.reportWriteGroup();
    }

    @Override
    public List<String> commitWriteGroup() {
        // The group's last statement is logged with the time and the failure of the commit.
        QueryLog.Entry entry = requireNonNull(lastExecutedEntry);
        QueryLog.Entry parsedEntry = logEntry;
        logEntry = entry;
        entry.resumeTiming();
        List<String> tags = reportDuplicate(transaction.commit(transaction.mayContinue()));
        entry.recordSuccess();
        logEntry = parsedEntry;
        return tags;
    }

    /** Runs COMMIT. */
    void commitBlock() {
        reportDuplicate(transaction.commitReported());
    }

    /** Warns if {@code result} is that of an earlier attempt, and returns its tags. */
    private List<String> reportDuplicate(Transaction.Result result) {
        isLastCommitDuplicate = result.duplicateKey() != null;
        if (isLastCommitDuplicate) {
            sendNotice(
                    Client.Severity.WARNING,
                    SqlState.WARNING,
                    "an earlier attempt with idempotency key \"%s\" has committed this transaction, so this one has changed nothing"
                            .formatted(result.duplicateKey()));
        }
        return result.tags();
    }

    /** Returns whether an earlier attempt with the same idempotency key had stored the last transaction. */
    public boolean isLastCommitDuplicate() {
        return isLastCommitDuplicate;
    }

    @Override
    public void endImplicitTransaction() {
        transaction.getCursors().markSuspended();
        statementMemory.releaseMemory();
        logEntry = null;
        loadTicket.endQuery();
        transaction.endMessage();
        hasSeveralStatements = false;
        if (transaction.isInBlock()) {
            transaction.releaseStatementCuts();
        } else {
            checkState(!hasWriteGroup(), "the write group is not committed");
            transaction.commit(false);
        }
    }

    @Override
    public void abort(SonmarException error) {
        services.metrics().recordError(error.getState());
        logFailure(error);
        loadTicket.endQuery();
        transaction.getCursors().closeInterrupted();
        transaction.abort();
    }

    @Override
    public long getSavepointId() {
        return transaction.getSavepointId();
    }

    @Override
    public void onInputExhausted() {
        statementMemory.releaseMemory();
        loadTicket.endQuery();
        cuts.releaseSharedCut();
    }

    @Override
    public boolean onOutputFlush() {
        return statementMemory.trySuspend();
    }

    @Override
    public TransactionStatus getTransactionStatus() {
        return transaction.getStatus();
    }

    @Override
    public Map<String, String> getReportedParameters() {
        return variables.getReportedValues();
    }

    @Override
    public String getTimeZone() {
        return variables.getValue(SessionVariable.TIME_ZONE);
    }

    @Override
    public Duration getStatementTimeout() {
        return variables.getTimeout(SessionVariable.STATEMENT_TIMEOUT);
    }

    @Override
    public Duration getIdleInTransactionTimeout() {
        return variables.getTimeout(SessionVariable.IDLE_IN_TRANSACTION_SESSION_TIMEOUT);
    }

    @Override
    public Optional<List<ResultColumn>> findCursorColumns(String name) {
        return transaction.getCursors().findColumns(name);
    }

    /** Returns the token of the cut that the last query read, or null before the first query. */
    public @Nullable String getLastCutToken() {
        return variables.getValueIfSet(SessionVariable.LAST_CUT);
    }

    /** Returns the names of the tables that the last query read. */
    public List<String> listLastScannedTables() {
        return lastScannedTables.stream().map(TableDefinition::name).distinct().toList();
    }

    boolean hasScannedTables() {
        return !lastScannedTables.isEmpty();
    }

    /** Logs {@code error} with the last statement that was parsed or executed. */
    public void logFailure(SonmarException error) {
        if (logEntry != null) {
            logEntry.recordFailure(error);
        }
        audit.recordFailure(error, logEntry == null ? "" : logEntry.getSql());
    }

    /** Makes {@code sql} the statement that {@link #logFailure} logs. */
    public void startLogEntry(String sql) {
        logEntry = services.queryLog().new Entry(user.name(), sql);
    }

    /** Runs {@code execution}, and logs {@code sql} if it is slow. */
    StatementResult executeLogged(String sql, Supplier<StatementResult> execution) {
        startLogEntry(sql);
        QueryLog.Entry entry = requireNonNull(logEntry);
        StatementResult result = execution.get();
        entry.recordSuccess();
        lastExecutedEntry = entry;
        return result;
    }

    /** Keeps only the plan's tables, since an idle session's memory is in no budget. */
    void setLastQueryPlan(PlanNode plan) {
        lastScannedTables = List.copyOf(Plans.listScannedTables(plan));
    }

    @Override
    public void close() {
        connectionRelease.run();
        connectionRelease = () -> {};
        statementMemory.releaseMemory();
        loadTicket.endQuery();
        transaction.rollBack();
        transaction.getCursors().closeAll();
        temporarySchema.releaseSchema();
    }

    SessionServices getServices() {
        return services;
    }

    LoadShedder.Ticket getLoadTicket() {
        return loadTicket;
    }

    /** Returns the user with the role of SET ROLE. */
    User getUser() {
        return variables.applyRole(user);
    }

    /** Call it after the statement's cut round, which brings every acknowledged REVOKE into the cached catalog. */
    Permissions getPermissions() {
        PendingSchemaChanges changes = transaction.getSchemaChanges();
        return changes.getStepCount() == 0
                ? services.getPermissions(getUser())
                : new Permissions(getUser(), changes.getCatalog(cuts.getSharedCut()));
    }

    /** Runs the cut round that {@link #getPermissions} needs, for a statement that reads no fresh cut. */
    void synchronizePermissions() {
        if (!getUser().equals(User.ADMIN)) {
            cuts.getSharedCut();
        }
    }

    /** Returns the cut of {@code token}, or else that of a REPEATABLE READ transaction, or else {@code freshCut}. */
    SessionCuts.Lease acquireReadCut(@Nullable String token, Supplier<SessionCuts.Lease> freshCut) {
        if (token == null && !transaction.isRepeatableRead()) {
            return freshCut.get();
        }
        synchronizePermissions();
        return token == null
                ? new SessionCuts.Lease(cuts.getTransactionCut(), false)
                : new SessionCuts.Lease(services.cutResolver().resolveReference(token), true);
    }

    SearchPath getSearchPath() {
        return getSearchPath(getPermissions());
    }

    /** It ends a session that has lost its temporary relations, whose names would now denote permanent ones. */
    SearchPath getSearchPath(Permissions permissions) {
        if (temporarySchema.isLost(services.catalogStore())) {
            SonmarException error = SqlState.ADMIN_SHUTDOWN.toException(
                    "terminating connection because its temporary schema %s has been dropped, by a superuser or while this gateway was unreachable",
                    temporarySchema.getName());
            client.endSession(error);
            throw error;
        }
        return SearchPath.parseValue(
                variables.getValue(SessionVariable.SEARCH_PATH), temporarySchema.getName(), permissions);
    }

    TemporarySchemas.Handle getTemporarySchema() {
        return temporarySchema;
    }

    SessionAudit getAudit() {
        return audit;
    }

    Client getClient() {
        return client;
    }

    SessionVariables getVariables() {
        return variables;
    }

    SessionCuts getCuts() {
        return cuts;
    }

    Transaction getTransaction() {
        return transaction;
    }

    @Override
    public void checkNotFailed() {
        if (transaction.getStatus() == TransactionStatus.FAILED) {
            throw SqlState.IN_FAILED_SQL_TRANSACTION.toException(
                    "current transaction is aborted, commands ignored until end of transaction block");
        }
    }

    /** Sends a notice unless {@code client_min_messages} suppresses it. */
    void sendNotice(Client.Severity severity, SqlState state, String message) {
        String minimum = variables.getValue(SessionVariable.CLIENT_MIN_MESSAGES);
        if (!minimum.equals("error") && !(minimum.equals("warning") && severity == Client.Severity.NOTICE)) {
            client.sendNotice(severity, state, message);
        }
    }

    /** Sets a variable, for the session or until the end of the transaction; a null {@code value} resets it. */
    void setVariable(String name, @Nullable String value, boolean local) {
        SessionVariable variable = variables.getWritableVariable(name);
        if (variable == SessionVariable.CUT && value != null && !value.isEmpty() && !Cut.hasTokenPrefix(value)) {
            if (isCutTime(value)) {
                setVariable(name, findCutToken(value), local);
                return;
            }
            // A misspelled name fails here, and not at each later query.
            services.cutResolver().resolveReference(value).close();
        }
        if (variable == SessionVariable.ROLE && value != null && !value.equals("none")) {
            checkRole(value);
        }
        if (Transaction.isTransactionMode(variable)) {
            transaction.setMode(variable, value);
        } else if (local) {
            variables.setLocalValue(variable, value);
        } else {
            variables.setValue(variable, value);
        }
    }

    /** Returns the sessions of all gateways, with a warning for each gateway that does not reply. */
    List<ClusterSessions.GatewayActivity> listSessions() {
        return services.sessions()
                .listSessions(
                        getPermissions(),
                        gateway -> sendNotice(
                                Client.Severity.WARNING,
                                SqlState.WARNING,
                                "gateway " + gateway.name() + " did not reply, so its sessions are left out"));
    }

    /** The name of a saved cut may also look like a time, and takes precedence. */
    private boolean isCutTime(String value) {
        return CUT_TIME.matcher(value).lookingAt()
                && cuts.getSharedCut().getCatalog().findSavedCut(value).isEmpty();
    }

    /** A time becomes a token at once, so that all later queries read one cut. */
    private String findCutToken(String time) {
        Value timestamp = new TextFormat(getTimeZone()).parse(DataType.TIMESTAMPTZ, time);
        try (PinnedCut cut = services.cutResolver().resolveTime((Long) requireNonNull(timestamp.object()))) {
            return cuts.formatToken(cut);
        }
    }

    private void checkRole(String roleName) {
        cuts.getSharedCut();
        Catalog catalog = getPermissions().catalog();
        if (new Roles(catalog).findRole(roleName).isEmpty()) {
            throw SqlState.INVALID_PARAMETER_VALUE.toException("role \"%s\" does not exist", roleName);
        }
        new Permissions(new User(user.id(), user.name(), roleName), catalog).getCurrentRole();
    }
}
