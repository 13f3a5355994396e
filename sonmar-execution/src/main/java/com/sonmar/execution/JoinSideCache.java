package com.sonmar.execution;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Iterables;
import com.google.common.primitives.Ints;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.collect.Transforms;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.type.ByteString;
import com.sonmar.execution.batch.Batches;
import com.sonmar.execution.bounds.ScanBoundsBuilder.JoinCondition;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.resolve.FunctionResolver;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Shares between queries the evaluated build sides of small unchanged tables, and the scan bounds that they imply. Thread-safe. */
public final class JoinSideCache {
    /** For a query that neither reads nor fills a cache. */
    public static final Scope DISABLED = new JoinSideCache(0).createScope(_ -> Optional.empty(), "");

    private static final int MAX_BUILD_BYTES = 8 << 20;
    private static final int NODE_BYTES = 128;

    private final Cache<RowsKey, Sized<Batch>> rowsCache;
    private final Cache<BoundsKey, Sized<ScanBounds>> boundsCache;

    /** Equal at two cuts only if the table has the same rows at both. */
    public record TableVersion(long contentVersion, long logVersion) {}

    record RowsKey(Pipeline side, TableVersion version, String timeZone) {}

    /** Vectors compare their arrays by identity, so only the same cached {@code rows} match. */
    private record BoundsKey(Batch rows, JoinCondition condition, String timeZone) {}

    /** @param byteCount the memory of the value and its key */
    private record Sized<T>(T value, long byteCount) {}

    public JoinSideCache(long maxBytes) {
        rowsCache = createCache(maxBytes / 2);
        boundsCache = createCache(maxBytes / 2);
    }

    /** @param versionsByTableId the versions at the query's cut, where they are known */
    public Scope createScope(LongFunction<Optional<TableVersion>> versionsByTableId, String timeZone) {
        return new Scope(versionsByTableId, timeZone);
    }

    private static <K, V> Cache<K, Sized<V>> createCache(long maxBytes) {
        return CacheBuilder.newBuilder()
                .maximumWeight(maxBytes)
                .<K, Sized<V>>weigher((_, sized) -> Ints.saturatedCast(sized.byteCount()))
                .build();
    }

    private static long estimateBytes(@Nullable Object part) {
        return NODE_BYTES
                + switch (part) {
                    case Expression.Constant constant ->
                        estimateBytes(constant.value().object());
                    case Expression expression -> estimateBytes(Expressions.getChildren(expression));
                    case List<?> elements ->
                        elements.stream()
                                .mapToLong(JoinSideCache::estimateBytes)
                                .sum();
                    case ByteString text -> text.bytes().length;
                    case null, default -> 0;
                };
    }

    private static List<Expression> listExpressions(Pipeline side) {
        List<Expression> expressions = new ArrayList<>(side.outputs());
        expressions.addAll(Transforms.mapList(side.listRestrictedSteps(), Pipeline.Step::predicate));
        expressions.addAll(Transforms.mapList(side.order(), OrderKey::value));
        return expressions;
    }

    /** One query's access to the cache. */
    public final class Scope {
        private final LongFunction<Optional<TableVersion>> versionsByTableId;
        private final String timeZone;
        private final Set<Batch> reusedBuilds = ConcurrentHashMap.newKeySet();

        private Scope(LongFunction<Optional<TableVersion>> versionsByTableId, String timeZone) {
            this.versionsByTableId = versionsByTableId;
            this.timeZone = timeZone;
        }

        /** Returns nothing unless the rows of {@code side} depend only on one table whose version is known. */
        Optional<RowsKey> findKey(PipelineRelation side) {
            Pipeline branch = side.branches().getFirst();
            return side.branches().size() == 1
                            && branch.source() instanceof Source.Table source
                            && Iterables.all(branch.steps(), Pipeline.FilterStep.class::isInstance)
                            && !Iterables.any(listExpressions(branch), FunctionResolver::dependsOnStatement)
                    ? versionsByTableId
                            .apply(source.table().id())
                            .map(version -> new RowsKey(branch, version, timeZone))
                    : Optional.empty();
        }

        Optional<Batch> findRows(RowsKey key) {
            Optional<Batch> rows =
                    Optional.ofNullable(rowsCache.getIfPresent(key)).map(Sized::value);
            rows.ifPresent(reusedBuilds::add);
            return rows;
        }

        void putRows(RowsKey key, Batch rows) {
            long rowBytes = Math.max(rows.getSizeInBytes(), Batches.getFlatSizeInBytes(rows));
            if (rowBytes <= MAX_BUILD_BYTES) {
                long keyBytes = estimateBytes(
                                ((Source.Table) key.side().source()).table().columns())
                        + estimateBytes(listExpressions(key.side()));
                rowsCache.put(key, new Sized<>(rows, rowBytes + keyBytes));
            }
        }

        /** Returns the result of {@code deriver}, which is cached if the rows of {@code numberedBuild} are. */
        ScanBounds getBounds(Batch numberedBuild, JoinCondition condition, Supplier<ScanBounds> deriver) {
            Batch rows = Batches.sliceColumns(
                    numberedBuild, 0, numberedBuild.columns().size() - 1);
            if (!reusedBuilds.contains(rows)) {
                return deriver.get();
            }
            BoundsKey key = new BoundsKey(rows, condition, timeZone);
            Sized<ScanBounds> cached = boundsCache.getIfPresent(key);
            if (cached != null) {
                return cached.value();
            }
            ScanBounds bounds = deriver.get();
            if (!Iterables.any(condition.relatedConjuncts(), FunctionResolver::dependsOnStatement)) {
                long byteCount = rows.getSizeInBytes()
                        + estimateBytes(condition.relatedConjuncts())
                        + estimateBytes(List.copyOf(bounds.ranges().values()));
                boundsCache.put(key, new Sized<>(bounds, byteCount));
            }
            return bounds;
        }
    }
}
