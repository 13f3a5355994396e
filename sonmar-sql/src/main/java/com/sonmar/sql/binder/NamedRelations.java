package com.sonmar.sql.binder;

import static com.sonmar.functions.scalar.Identifiers.quoteIdentifier;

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
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.Value;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.functions.expression.Expression;
import com.sonmar.sql.parser.SqlParser;
import com.sonmar.sql.statement.ReadAccess;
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
import org.jspecify.annotations.Nullable;

/** Resolves the names of relations in one statement. As in PostgreSQL, pg_catalog is searched first. */
final class NamedRelations {
    private static final int MAX_VIEW_EXPANSION_COUNT = 1000;
    private static final Set<String> SYSTEM_SCHEMAS = Set.of("pg_catalog", "information_schema");

    /** By system table, the last column, which did not exist when the views without a time zone were stored. */
    private static final Map<String, String> ADDED_SYSTEM_COLUMNS = Map.of("sonmar.grants", "table_dropped");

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
    private boolean omitsAddedSystemColumns;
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
        String systemName = toSystemName(reference);
        List<Column> columns = tables.findSystemTable(systemName).orElse(null);
        if (columns != null) {
            PlanNode plan = new PlanNode.TableFunction(
                    systemName, List.of(), columns.stream().map(Column::type).toList());
            BoundQuery table = BoundQuery.of(context.getRelations().createLeaf(plan), getNames(columns));
            String omittedName = omitsAddedSystemColumns ? ADDED_SYSTEM_COLUMNS.get(systemName) : null;
            if (omittedName != null) {
                recordUse(names -> names.omittedSystemColumns().add(omittedName));
            }
            List<String> names = getNames(columns).stream()
                    .filter(name -> !name.equals(omittedName))
                    .toList();
            return new BoundQuery(table.input(), names, table.outputs());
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
        BoundQuery query;
        try {
            query = bindViewText(context, view.sql(), view.sources(), view.timeZone(), null);
        } finally {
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
                .filter(_ -> !isSystemTable(reference))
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
        if (source == null || isSystemTable(reference)) {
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
        if (isPolicyText && !isSystemTable(reference) && findSource(reference) instanceof Source source) {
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

    /** Returns the current, qualified name of the relation that a {@code regclass} literal denotes, or else the literal. It is a source like any other. */
    Value qualifyLiteral(Value literal) {
        TableReference reference = literal.object() instanceof Object text
                ? SqlParser.parseRelationName(text.toString()).orElse(null)
                : null;
        if (reference == null || isSystemTable(reference)) {
            return literal;
        }
        String storedName;
        if (findSource(reference) instanceof Source source) {
            storedName = tables.findViewById(source.relationId())
                    .map(View::name)
                    .orElseGet(() -> getStoredTable(getTable(reference)).name());
        } else if (viewDepth > newTextDepth && reference.schema() == null) {
            storedName = resolveWithoutSearchPath(reference.name());
        } else {
            storedName = resolveName(reference);
            if (tables.findTable(storedName).isEmpty()
                    && tables.findView(storedName).isEmpty()) {
                checkStorableLiteral(reference);
                return literal;
            }
        }
        RelationName current = tables.splitName(storedName);
        String name = quoteIdentifier(Objects.requireNonNull(current.schema())) + "." + quoteIdentifier(current.name());
        if (uses != null && !resolveName(reference).equals(storedName)) {
            uses.zonedLiterals().put(literal, name);
        }
        return new Value(literal.type(), ByteString.ofUtf8(name));
    }

    /** The literal of an index has no source, so a stored text later resolves it in {@code public}. */
    private void checkStorableLiteral(TableReference reference) {
        if (viewDepth > 0
                && reference.schema() == null
                && !resolveName(reference).equals(reference.name())) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                    "the regclass literal \"%s\" of a view, policy or default names no table or view, so it needs its schema",
                    reference.name());
        }
    }

    /** Resolves a stored literal without a source, as release 0.4.0 wrote it. Its author's search path is unknown, so the name must be unique. */
    private String resolveWithoutSearchPath(String name) {
        List<String> storedNames = tables.listStoredNames(name);
        if (storedNames.size() > 1) {
            throw SqlState.AMBIGUOUS_ALIAS.toException(
                    "the regclass literal \"%s\" of a stored view, policy or default matches relations in several schemas; create that definition again",
                    name);
        }
        return storedNames.isEmpty() ? name : storedNames.getFirst();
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

    private String resolveName(TableReference reference) {
        return tables.resolveName(reference.toRelationName());
    }

    /** Releases up to 0.3.0 recorded {@code public.t} as {@code t}. */
    private @Nullable Source findSource(TableReference reference) {
        RelationName name = reference.toRelationName();
        Source source = sources.get(name.encode());
        return source == null && name.isPublicOrUnqualified() ? sources.get(name.name()) : source;
    }

    boolean isSystemTable(TableReference reference) {
        return tables.findSystemTable(toSystemName(reference)).isPresent();
    }

    private RelationUse createUse(TableReference reference, Source source, String storedName, List<Column> columns) {
        RelationName current = tables.splitName(storedName);
        boolean isInScope = uses == null
                || tables.resolveName(new RelationName(reference.schema(), current.name()))
                        .equals(storedName);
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
            return bindStoredText(context, condition.sources(), condition.timeZone(), textUses, true, binding);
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
        boolean outerOmitsAddedSystemColumns = omitsAddedSystemColumns;
        omitsAddedSystemColumns = timeZone == null;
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
            omitsAddedSystemColumns = outerOmitsAddedSystemColumns;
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

    private static String toSystemName(TableReference reference) {
        return Objects.requireNonNullElse(reference.schema(), "pg_catalog") + "." + reference.name();
    }
}
