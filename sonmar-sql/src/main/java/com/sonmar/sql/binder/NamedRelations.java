package com.sonmar.sql.binder;

import com.google.common.collect.Lists;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.CatalogObject.Source;
import com.sonmar.common.schema.CatalogObject.View;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.ColumnDefault;
import com.sonmar.common.schema.RelationName;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.security.RowPolicy;
import com.sonmar.common.type.Value;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.functions.expression.Expression;
import com.sonmar.sql.parser.SqlParser;
import com.sonmar.sql.statement.ReadAccess;
import com.sonmar.sql.statement.SessionValue;
import com.sonmar.sql.statement.TableLookup;
import com.sonmar.sql.syntax.Alias;
import com.sonmar.sql.syntax.FromItem.TableReference;
import com.sonmar.sql.syntax.QueryNode;
import com.sonmar.sql.syntax.SqlException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Resolves the names of relations in one statement. The sources of a stored text come before all other relations. */
final class NamedRelations {
    private static final int MAX_VIEW_EXPANSION_COUNT = 1000;
    private static final Set<String> SYSTEM_SCHEMAS = Set.of("pg_catalog", "information_schema");

    private final TableLookup tables;
    private final Map<Long, TableDefinition> storedTablesById = new HashMap<>();

    /** The sources of the view whose text is being bound. */
    private Map<String, Source> sources = Map.of();

    /** Receives the names of the view text that is being bound, if that text is to be rewritten. */
    private @Nullable NameUses uses;

    /** The role with whose rights the text that is being bound reads relations. */
    private long readerId = ReadAccess.CURRENT_USER_ID;

    /** The tables whose policies are being bound. */
    private final Set<Long> policyTableIds = new HashSet<>();

    private boolean isPolicyText;

    /** Whether the text that is being bound is within a view that may hide rows from the user, at a cut that the client has chosen. */
    private boolean isInHidingView;

    /** Gives the release that stored the text that is being bound, if its sources lack a system table that it reads. */
    private Supplier<EarlierRelease> earlierRelease = () -> EarlierRelease.V0_4;

    private final Map<Long, EarlierRelease> releasesByViewId = new HashMap<>();
    private boolean isDefinition;
    private int viewExpansionCount;
    private int viewDepth;
    private boolean omitsWholeRows;

    /** The texts up to this {@link #viewDepth} are not stored yet, so the session's search path resolves their names. */
    private int newTextDepth;

    /** The materialized view whose text is being bound for a reader. */
    private @Nullable View materializedView;

    NamedRelations(TableLookup tables) {
        this.tables = tables;
    }

    /**
     * Binds a view or a system table, and returns null if {@code reference} names neither. An output without a name is a column
     * that was added after the enclosing view was defined.
     */
    @Nullable
    BoundQuery findRelation(BindContext context, TableReference reference) {
        if (isSystemTable(reference)) {
            return bindSystemTable(context, reference);
        }

        Source source = findSource(reference);
        View view = (source == null
                        ? tables.findView(resolveName(reference))
                        : tables.findViewById(source.relationId()))
                .orElse(null);
        if (view == null) {
            return null;
        }
        ReadAccess access = resolveAccess(view.id());
        if (access.rejectsPolicies() && isInPolicy()) {
            throw SqlState.INSUFFICIENT_PRIVILEGE.toException(
                    "a row policy reads view \"%s\", which has been replaced since this cut", view.name());
        }
        long outerReaderId = readerId;
        readerId = access.sourceReaderId();
        View outerMaterializedView = materializedView;
        materializedView = view.summary() == null || omitsWholeRows ? null : view;
        boolean isOuterHidingView = isInHidingView;
        isInHidingView |= access.hasToken();
        BoundQuery query;
        try {
            query = bindStoredView(context, view, null);
        } finally {
            isInHidingView = isOuterHidingView;
            readerId = outerReaderId;
            materializedView = outerMaterializedView;
        }
        List<String> names = getNames(source == null ? view.columns() : toSourceColumns(view.columns(), source));
        if (query.outputs().size() != view.columns().size()) {
            throw SqlState.UNDEFINED_COLUMN.toException("a column of view \"%s\" does not exist", view.name());
        }
        if (view.summary() != null && view.timeZone() instanceof String timeZone) {
            query = BoundQuery.of(new ViewZoneRewriter(timeZone).rewriteRelation(query.toRelation()), query.names());
        }
        if (access.hasToken()) {
            query = BoundQuery.of(new ViewTimeRewriter(context).rewriteRelation(query.toRelation()), query.names());
        }
        BoundQuery visible = new ReadRestrictions(context, access).restrictView(query, view);
        return new BoundQuery(visible.input(), names, visible.outputs());
    }

    private BoundQuery bindSystemTable(BindContext context, TableReference reference) {
        String systemName = toSystemName(reference).toString();
        List<Column> columns = tables.findSystemTable(systemName).orElseThrow();
        PlanNode plan = new PlanNode.TableFunction(
                systemName,
                isInHidingView ? SessionValue.LATEST_CATALOG_ARGUMENTS : List.of(),
                columns.stream().map(Column::type).toList());
        BoundQuery table = BoundQuery.of(context.getRelations().createLeaf(plan), getNames(columns));
        if (!isTextStored()) {
            return table;
        }
        List<Column> storedColumns = listStoredColumns(toSystemName(reference)).stream()
                .flatMap(name -> columns.stream().filter(column -> column.name().equals(name)))
                .toList();
        List<Column> orderedColumns = Stream.concat(storedColumns.stream(), columns.stream())
                .distinct()
                .toList();
        recordUse(names -> names.relations()
                .put(
                        reference,
                        new RelationUse(
                                reference,
                                Source.create(Source.SYSTEM_TABLE_ID, storedColumns),
                                Objects.requireNonNull(toSystemName(reference).schema()),
                                reference.name(),
                                isSystemTableInSearchPath(reference.toRelationName()),
                                orderedColumns)));
        return new BoundQuery(
                table.input(),
                getNames(storedColumns),
                orderedColumns.stream()
                        .map(column -> table.outputs().get(columns.indexOf(column)))
                        .toList());
    }

    /** Returns the columns that a system table had when the text that is being bound was stored. */
    private List<String> listStoredColumns(RelationName systemName) {
        if (sources.get(systemName.encode()) instanceof Source source) {
            return List.copyOf(new TreeMap<>(source.columnNames()).values());
        }
        List<String> oldestNames = EarlierRelease.V0_2.listColumns(systemName.toString());
        return oldestNames.equals(EarlierRelease.V0_4.listColumns(systemName.toString()))
                ? oldestNames
                : earlierRelease.get().listColumns(systemName.toString());
    }

    /** The views of 0.3.0 and 0.4.0 have the same format, so the release is the one in which the text best matches the view's columns. */
    private EarlierRelease inferRelease(View view) {
        if (view.timeZone() == null) {
            return EarlierRelease.V0_2;
        }
        if (!releasesByViewId.containsKey(view.id())) {
            boolean isOlder =
                    countMatchingColumns(view, EarlierRelease.V0_3) > countMatchingColumns(view, EarlierRelease.V0_4);
            releasesByViewId.put(view.id(), isOlder ? EarlierRelease.V0_3 : EarlierRelease.V0_4);
        }
        return Objects.requireNonNull(releasesByViewId.get(view.id()));
    }

    /** Returns how many columns of {@code view} have their stored kind of type in {@code release}, or -1 if its text is invalid there. */
    private long countMatchingColumns(View view, EarlierRelease release) {
        BindContext context = ExpressionDefinitions.createContext(tables);
        NamedRelations trial = context.getNamedRelations();
        trial.readerId = readerId;
        trial.policyTableIds.addAll(policyTableIds);
        trial.releasesByViewId.putAll(releasesByViewId);
        trial.releasesByViewId.put(view.id(), release);
        try {
            List<Expression> outputs = trial.bindStoredView(context, view, null).outputs();
            return outputs.size() != view.columns().size()
                    ? -1
                    : IntStream.range(0, outputs.size())
                            .filter(index -> outputs.get(index).type().kind()
                                    == view.columns().get(index).type().kind())
                            .count();
        } catch (SonmarException _) {
            return -1;
        } finally {
            trial.releasesByViewId.remove(view.id());
            releasesByViewId.putAll(trial.releasesByViewId);
        }
    }

    /** Returns what the text that is being bound reads of a table or view. */
    ReadAccess resolveAccess(long relationId) {
        return tables.resolveAccess(relationId, readerId);
    }

    long getReaderId() {
        return readerId;
    }

    /** Declares that the next view, policy or default is not stored yet, and so has no sources. */
    void useSearchPath() {
        newTextDepth = 1;
        markDefinition();
    }

    /** Declares that the text will be stored, so its {@code regclass} literals must name relations. */
    void markDefinition() {
        isDefinition = true;
    }

    /** Throws SQLSTATE 0A000 in the text of a materialized view. Release 0.4.0 accepted session values there, and did not store them. */
    void checkSessionAccess() {
        if (materializedView != null && !isPolicyText) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                    "materialized view \"%s\" depends on the session, as current_user and current_setting do; replace it by a view from CREATE VIEW, or by one with constants",
                    materializedView.name());
        }
    }

    void omitWholeRows() {
        omitsWholeRows = true;
    }

    /** Returns whether the row of a relation, as a value, is bound without its columns. */
    boolean omitsWholeRows() {
        return omitsWholeRows;
    }

    /** Returns the current names of the columns of the view that {@code reference} names, or nothing if it is no view inside a view. */
    Optional<List<String>> findCurrentViewColumns(TableReference reference) {
        return Optional.ofNullable(findSource(reference))
                .flatMap(source -> tables.findViewById(source.relationId()))
                .map(view -> getNames(view.columns()));
    }

    /** Inside a view, the table has the name and the columns that it had when the view was defined. */
    TableDefinition getTable(TableReference reference) {
        Source source = findSource(reference);
        TableDefinition table = (source == null
                        ? tables.findTable(resolveName(reference))
                        : isInPolicy()
                                ? tables.findLatestTable(source.relationId())
                                : tables.findTableById(source.relationId()))
                .orElse(null);
        if (table != null) {
            storedTablesById.put(table.id(), table);
            return source == null
                    ? table
                    : table.withIdentity(table.id(), reference.name())
                            .withColumns(toSourceColumns(table.columns(), source));
        }
        if (source == null && tables.findView(resolveName(reference)).isPresent()) {
            throw SqlException.forUnsupported(reference.offset(), "writing to view \"" + reference.name() + "\"");
        }
        String schema = reference.schema();
        String name = schema == null ? reference.name() : schema + "." + reference.name();
        if (schema == null ? name.startsWith("pg_") : SYSTEM_SCHEMAS.contains(schema)) {
            throw SqlException.forUnsupported(reference.offset(), "this use of the system catalog " + name);
        }
        throw new SqlException(SqlState.UNDEFINED_TABLE, reference.offset(), "relation \"%s\" does not exist", name);
    }

    /** Returns the catalog's definition of a result of {@link #getTable}. Their columns have the same indexes. */
    TableDefinition getStoredTable(TableDefinition table) {
        return storedTablesById.getOrDefault(table.id(), table);
    }

    /** Returns the alias of {@code reference}, without the column aliases whose columns were dropped after its view was defined. */
    @Nullable
    Alias resolveAlias(TableReference reference) {
        Source source = findSource(reference);
        if (source == null) {
            return reference.alias();
        }
        RelationUse relation = tables.findViewById(source.relationId())
                .map(view -> createUse(reference, source, view.name(), view.columns()))
                .orElseGet(() -> {
                    TableDefinition table = getStoredTable(getTable(reference));
                    return createUse(reference, source, table.name(), table.columns());
                });
        recordUse(names -> names.relations().put(reference, relation));
        return relation.getCurrentAlias();
    }

    /** Returns the name that qualifies the columns of a result of {@link #getTable}. */
    String getQualifier(TableDefinition table) {
        return table.equals(getStoredTable(table))
                ? tables.splitName(table.name()).name()
                : table.name();
    }

    /** Returns the test of whether a schema, before the name of {@code reference}, denotes its relation. An alias has no schema. */
    Predicate<String> createSchemaMatcher(TableReference reference) {
        if (reference.alias() != null) {
            return _ -> false;
        }
        if (isSystemTable(reference)) {
            return Objects.requireNonNullElse(reference.schema(), "pg_catalog")::equals;
        }
        if (!(findSource(reference) instanceof Source source)) {
            return schema -> tables.resolveName(new RelationName(schema, reference.name()))
                    .equals(resolveName(reference));
        }
        Map<String, Source> textSources = sources;
        return schema -> {
            RelationName qualifier = new RelationName(schema, reference.name());
            // Releases up to 0.4.0 recorded only the names in FROM, so another qualifier is that of an unqualified one.
            return textSources.get(qualifier.encode()) instanceof Source qualified
                    ? qualified.relationId() == source.relationId()
                    : reference.schema() == null || schema.equals(reference.schema());
        };
    }

    /**
     * In a policy's text, returns by index the names of the columns that {@code reference} has lost since the policy was defined. They stay in
     * its scope, so that no name or position denotes another column. A view needs none, since it is checked for as long as a cut can use it.
     */
    SortedMap<Integer, String> mapDroppedColumns(TableReference reference) {
        SortedMap<Integer, String> namesByIndex = new TreeMap<>();
        if (isPolicyText && findSource(reference) instanceof Source source) {
            List<Integer> currentIds = Lists.transform(
                    tables.findViewById(source.relationId())
                            .map(View::columns)
                            .orElseGet(() -> getTable(reference).columns()),
                    Column::id);
            List<Integer> ids = source.columnNames().keySet().stream().sorted().toList();
            List<String> names = FromBinder.applyAlias(
                    reference.alias(),
                    ids.stream().map(source.columnNames()::get).toList());
            IntStream.range(0, ids.size())
                    .filter(index -> !currentIds.contains(ids.get(index)))
                    .forEach(index -> namesByIndex.put(index, names.get(index)));
        }
        return namesByIndex;
    }

    /** Returns whether the text that is being bound is a policy's, or one that a policy reads. It has the latest tables and catalogs. */
    boolean isInPolicy() {
        return !policyTableIds.isEmpty();
    }

    /** Returns whether the text that is being bound reads roles and other catalogs at a fresh cut, so that an old cut gives no access. */
    boolean readsLatestCatalogs() {
        return isInPolicy() || isInHidingView;
    }

    /** Returns the current, qualified name of the relation that a {@code regclass} literal denotes, or else the literal. */
    Value qualifyLiteral(Value literal) {
        return new RegclassLiterals(this, tables, uses).qualifyLiteral(literal);
    }

    /** Returns whether the text that is being bound is stored, so that its sources resolve its names instead of the search path. */
    boolean isTextStored() {
        return viewDepth > newTextDepth;
    }

    /** Returns whether the text that is being bound is about to be stored. */
    boolean isNewDefinition() {
        return isDefinition && !isTextStored();
    }

    RelationUse createPolicyTableUse(TableDefinition table, RowPolicy.Condition condition) {
        return createUse(
                new TableReference(RelationUse.NO_OFFSET, null, condition.tableName(), null),
                new Source(table.id(), condition.columnNames()),
                table.name(),
                table.columns());
    }

    String resolveNewName(String encodedName) {
        return tables.resolveNewName(RelationName.decode(encodedName));
    }

    String resolveName(TableReference reference) {
        return tables.resolveName(reference.toRelationName());
    }

    /** Returns the table or view that a name of a stored text denotes. Releases up to 0.3.0 recorded {@code public.t} as {@code t}. */
    @Nullable
    Source findSource(TableReference reference) {
        RelationName name = reference.toRelationName();
        Source source = sources.get(name.encode());
        if (source == null && name.isPublicOrUnqualified()) {
            return sources.get(name.name());
        }
        return source == null || source.relationId() == Source.SYSTEM_TABLE_ID ? null : source;
    }

    boolean isSystemTable(TableReference reference) {
        return isTextStored()
                ? findSource(reference) == null
                        && tables.findSystemTable(toSystemName(reference).toString())
                                .isPresent()
                : isSystemTableInSearchPath(reference.toRelationName());
    }

    private boolean isSystemTableInSearchPath(RelationName name) {
        return tables.findSystemTable(toSystemName(name).toString()).isPresent()
                && (name.schema() != null || !tables.hidesCatalogTable(name.name()));
    }

    /** Returns whether {@code name}, in a new statement of the session, denotes the relation {@code storedName}. */
    boolean isInScope(RelationName name, String storedName) {
        return !isSystemTableInSearchPath(name) && tables.resolveName(name).equals(storedName);
    }

    private RelationUse createUse(TableReference reference, Source source, String storedName, List<Column> columns) {
        RelationName current = tables.splitName(storedName);
        boolean isInScope = uses == null || isInScope(new RelationName(reference.schema(), current.name()), storedName);
        return new RelationUse(
                reference, source, Objects.requireNonNull(current.schema()), current.name(), isInScope, columns);
    }

    /** Returns whether the text that is being bound is that of a stored view. */
    boolean isInStoredView() {
        return viewDepth > 0;
    }

    void recordUse(Consumer<NameUses> recorder) {
        if (uses != null) {
            recorder.accept(uses);
        }
    }

    BoundQuery bindStoredView(BindContext context, View view, @Nullable NameUses viewUses) {
        return bindWithRelease(
                () -> inferRelease(view),
                () -> bindViewText(context, view.sql(), view.sources(), view.timeZone(), viewUses));
    }

    private <T> T bindWithRelease(Supplier<EarlierRelease> release, Supplier<T> binding) {
        Supplier<EarlierRelease> outerRelease = earlierRelease;
        earlierRelease = release;
        try {
            return binding.get();
        } finally {
            earlierRelease = outerRelease;
        }
    }

    BoundQuery bindViewText(
            BindContext context,
            String sql,
            Map<String, Source> viewSources,
            @Nullable String timeZone,
            @Nullable NameUses viewUses) {
        return bindStoredText(
                context,
                viewSources,
                timeZone,
                viewUses,
                false,
                () -> new QueryBinder(Environment.of(context))
                        .bindResolved((QueryNode) SqlParser.parseViewQuery(sql).syntax()));
    }

    /** Runs {@code binding} with the names of {@code condition}, which is a policy of {@code table}. */
    Expression bindPolicyText(
            BindContext context,
            TableDefinition table,
            RowPolicy.Condition condition,
            @Nullable NameUses textUses,
            Supplier<Expression> binding) {
        if (!policyTableIds.add(table.id())) {
            throw SqlState.INVALID_OBJECT_DEFINITION.toException(
                    "infinite recursion detected in policy for relation \"%s\"", table.name());
        }
        Map<Long, TableDefinition> outerTablesById = Map.copyOf(storedTablesById);
        try {
            // Release 0.4.0 was the first with policies.
            return bindWithRelease(
                    () -> EarlierRelease.V0_4,
                    () -> bindStoredText(context, condition.sources(), condition.timeZone(), textUses, true, binding));
        } finally {
            storedTablesById.putAll(outerTablesById);
            policyTableIds.remove(table.id());
        }
    }

    Map<Integer, ColumnDefault> getColumnDefaults(TableDefinition table) {
        return tables.getColumnDefaults(table.id());
    }

    /** Returns {@code value} in the type of {@code column}. */
    Expression bindDefault(BindContext context, Column column, ColumnDefault value, @Nullable NameUses textUses) {
        return bindStoredText(
                context,
                value.sources(),
                value.timeZone(),
                textUses,
                false,
                () -> context.getCoercions()
                        .coerceToColumn(
                                new ExpressionBinder(Environment.of(context), Scope.EMPTY, Clause.DEFAULT)
                                        .bind(SqlParser.parseExpression(value.sql())),
                                column,
                                0));
    }

    private <T> T bindStoredText(
            BindContext context,
            Map<String, Source> viewSources,
            @Nullable String timeZone,
            @Nullable NameUses viewUses,
            boolean isPolicy,
            Supplier<T> binding) {
        if (++viewExpansionCount > MAX_VIEW_EXPANSION_COUNT) {
            throw SqlState.STATEMENT_TOO_COMPLEX.toException(
                    "statement expands more than %d views", MAX_VIEW_EXPANSION_COUNT);
        }
        Map<String, Source> outerSources = sources;
        NameUses outerUses = uses;
        boolean isOuterPolicyText = isPolicyText;
        sources = viewSources;
        uses = viewUses;
        isPolicyText = isPolicy;
        String outerTimeZone = context.getCoercions().replaceLiteralTimeZone(timeZone);
        viewDepth++;
        context.enterNesting();
        try {
            return binding.get();
        } catch (SqlException e) {
            // Its offset refers to the view's text.
            throw new SonmarException(e.getState(), String.valueOf(e.getMessage()), e);
        } finally {
            context.leaveNesting();
            viewDepth--;
            sources = outerSources;
            uses = outerUses;
            isPolicyText = isOuterPolicyText;
            context.getCoercions().replaceLiteralTimeZone(outerTimeZone);
        }
    }

    /** Columns are only ever added at the end, so leaving out the new ones changes no index. */
    private static List<Column> toSourceColumns(List<Column> columns, Source source) {
        return columns.stream()
                .filter(column -> source.columnNames().containsKey(column.id()))
                .map(column -> column.withName(
                        Objects.requireNonNull(source.columnNames().get(column.id()))))
                .toList();
    }

    private static List<String> getNames(List<Column> columns) {
        return columns.stream().map(Column::name).toList();
    }

    static RelationName toSystemName(TableReference reference) {
        return toSystemName(reference.toRelationName());
    }

    private static RelationName toSystemName(RelationName name) {
        return new RelationName(Objects.requireNonNullElse(name.schema(), "pg_catalog"), name.name());
    }
}
