package com.sonmar.sql;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.type.DataType;
import com.sonmar.sql.binder.LiteralSlots;
import com.sonmar.sql.binder.StatementBinder;
import com.sonmar.sql.parser.CachingParser;
import com.sonmar.sql.parser.SqlParser;
import com.sonmar.sql.statement.BoundStatement;
import com.sonmar.sql.statement.Command;
import com.sonmar.sql.statement.DataStatement;
import com.sonmar.sql.statement.Statement;
import com.sonmar.sql.statement.TableLookup;
import com.sonmar.sql.syntax.Shape;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Binds and optimizes statements, and caches the plans of queries, updates and deletes by {@link Shape}. It is
 * thread-safe; a gateway has one.
 */
public final class Planner {
    /** In characters of shape keys; a cached plan takes roughly 30 bytes for each. */
    private static final long MAX_CACHE_WEIGHT = 2_000_000;

    private static final String WARM_UP_QUERY = """
            SELECT a, count(*) FROM generate_series(1, 2) a, (SELECT 1 AS b UNION ALL SELECT 2) t
            WHERE a = b AND b > 1 GROUP BY 1 HAVING a > 1 ORDER BY 2 LIMIT 1""";

    /** {@code accesses} is empty for a shape's first plan, and distinguishes those of sessions with other privileges, policies or search paths. */
    private record CacheKey(String shape, List<DataType> parameterTypes, List<Object> accesses) {}

    private record CacheEntry(BoundStatement template, RecordingLookup.UsedRelations relations) {}

    private final Cache<CacheKey, CacheEntry> cache = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(MAX_CACHE_WEIGHT)
            .<CacheKey, CacheEntry>weigher((key, _) -> key.shape().length())
            .build();
    private final LongAdder missCount = new LongAdder();
    private final CachingParser parser = new CachingParser();

    /** Loads the binder and the function registry, so that no client's query waits for that. */
    public Planner() {
        StatementBinder.bind(
                (DataStatement) SqlParser.parse(WARM_UP_QUERY).getFirst(), _ -> Optional.empty(), List.of());
    }

    /** Returns the statements of {@code sql}, for {@link #plan}. */
    public List<Statement> parseStatements(String sql) {
        return parser.parseStatements(sql);
    }

    /**
     * Plans a statement. A {@link Command} is returned unchanged.
     *
     * @param parameterTypes the types that the client declared; a missing or UNKNOWN one is inferred
     */
    public BoundStatement plan(Statement statement, TableLookup tables, List<DataType> parameterTypes) {
        return plan(statement, tables, parameterTypes, null);
    }

    /** Plans a statement. With a {@code literalTimeZone}, its {@code timestamptz} literals are in that zone, and the plan is not cached. */
    public BoundStatement plan(
            Statement statement, TableLookup tables, List<DataType> parameterTypes, @Nullable String literalTimeZone) {
        try {
            return switch (statement) {
                case Command command -> command;
                case DataStatement data ->
                    literalTimeZone == null
                            ? planData(data, tables, parameterTypes)
                            : StatementBinder.bind(data, tables, parameterTypes, literalTimeZone);
            };
        } catch (StackOverflowError error) {
            // The limits on nesting bound each query level, but inlining adds the depths of several levels.
            throw SonmarException.from(error);
        }
    }

    /** Returns how many cacheable statements had to be bound and optimized. */
    public long getCacheMissCount() {
        return missCount.sum();
    }

    private BoundStatement planData(DataStatement statement, TableLookup tables, List<DataType> parameterTypes) {
        Shape shape = statement.shape();
        if (shape == null) {
            return StatementBinder.bind(statement, tables, parameterTypes);
        }
        CacheEntry entry =
                getOrCreateEntry(new CacheKey(shape.key(), List.copyOf(parameterTypes), List.of()), statement, tables);
        return switch (entry.template()) {
            case BoundStatement.Query query ->
                new BoundStatement.Query(
                        LiteralSlots.bindLiterals(query.plan(), shape),
                        query.columns(),
                        LiteralSlots.bindLiterals(query.parameters(), shape),
                        statement.cutHint());
            case BoundStatement.Update update ->
                new BoundStatement.Update(
                        update.table(),
                        LiteralSlots.bindLiterals(update.source(), shape),
                        null,
                        LiteralSlots.bindLiterals(update.parameters(), shape));
            case BoundStatement.Delete delete ->
                new BoundStatement.Delete(
                        delete.table(),
                        LiteralSlots.bindLiterals(delete.source(), shape),
                        null,
                        LiteralSlots.bindLiterals(delete.parameters(), shape));
            default -> throw new IllegalStateException("a statement of kind " + statement.kind() + " has a shape");
        };
    }

    private CacheEntry getOrCreateEntry(CacheKey key, DataStatement statement, TableLookup tables) {
        CacheEntry entry = cache.getIfPresent(key);
        if (entry != null && entry.relations().areUnchanged(tables)) {
            return entry;
        }
        if (entry != null
                && key.accesses().isEmpty()
                && entry.relations().findOtherAccesses(tables).orElse(null) instanceof List<Object> accesses) {
            return getOrCreateEntry(new CacheKey(key.shape(), key.parameterTypes(), accesses), statement, tables);
        }
        missCount.increment();
        entry = createEntry(statement, tables, key.parameterTypes());
        cache.put(key, entry);
        return entry;
    }

    private static CacheEntry createEntry(DataStatement statement, TableLookup tables, List<DataType> parameterTypes) {
        RecordingLookup lookup = new RecordingLookup(tables);
        return new CacheEntry(StatementBinder.bind(statement, lookup, parameterTypes), lookup.getUsedRelations());
    }
}
