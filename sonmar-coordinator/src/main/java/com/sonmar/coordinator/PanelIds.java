package com.sonmar.coordinator;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Ints;
import com.sonmar.archive.Caches;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.codec.BatchCodec;
import com.sonmar.common.codec.WireCodec;
import com.sonmar.common.memory.HeapLimit;
import com.sonmar.common.type.ByteString;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.execution.fragment.Stage;
import com.sonmar.incremental.plan.PanelTemplate;
import com.sonmar.incremental.plan.PreparedPanel;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The IDs of a gateway's recent panel templates, so that a refresh neither analyzes nor encodes its fragment. Thread-safe. */
final class PanelIds {
    private static final int ENTRY_BYTES = 1024;

    /** A smaller column of a join side costs less to hash than to remember. */
    private static final int MIN_MEMOIZED_COLUMN_BYTES = 2048;

    private static final Batch NO_ROWS = new Batch(List.of(), 0);

    private final Cache<Key, PanelId> ids = Caches.registerCache(Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(HeapLimit.PANEL_IDS.getBytes())
            .weigher((Key _, PanelId id) -> id.sizeInBytes)
            .build());

    private final Cache<Vector, HashCode> columnDigests =
            Caffeine.newBuilder().executor(Runnable::run).weakKeys().build();

    /** @param isNew whether no worker has been sent the template since it was cached */
    record PanelId(ByteString digest, int placementKey, int sizeInBytes, boolean isNew) {}

    /** @param template without the rows of its joins, which {@code buildDigests} stand for */
    private record Key(PanelTemplate template, List<HashCode> buildDigests) {
        /** The table's definition is not worth hashing for each query. */
        @Override
        public int hashCode() {
            Fragment fragment = template.fragment();
            return Objects.hash(fragment.table().id(), fragment.stages(), fragment.output(), buildDigests);
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Key that
                    && template.equals(that.template)
                    && buildDigests.equals(that.buildDigests);
        }
    }

    /** Returns nothing unless a view can answer {@code template}. */
    Optional<PanelId> findId(PanelTemplate template) {
        Key key = createKey(template);
        return Optional.ofNullable(ids.getIfPresent(key))
                .or(() -> PreparedPanel.create(template).map(panel -> addId(key, panel)));
    }

    /** Like {@link #findId}, but a new template stays new. */
    Optional<Integer> findPlacementKey(PanelTemplate template) {
        return Optional.ofNullable(ids.getIfPresent(createKey(template)))
                .map(PanelId::placementKey)
                .or(() -> PreparedPanel.create(template).map(PreparedPanel::getPlacementKey));
    }

    private PanelId addId(Key key, PreparedPanel panel) {
        Hasher hasher = Hashing.sha256().newHasher().putBytes(WireCodec.encode(key.template, PanelTemplate.class));
        key.buildDigests.forEach(digest -> hasher.putBytes(digest.asBytes()));
        ByteString digest = new ByteString(hasher.hash().asBytes());
        int sizeInBytes = Ints.saturatedCast(ENTRY_BYTES + panel.estimateExpressionBytes());
        ids.put(key, new PanelId(digest, panel.getPlacementKey(), sizeInBytes, false));
        return new PanelId(digest, panel.getPlacementKey(), sizeInBytes, true);
    }

    private Key createKey(PanelTemplate template) {
        Fragment fragment = template.fragment();
        List<HashCode> digests = new ArrayList<>();
        List<Stage> stages = new ArrayList<>(fragment.stages());
        stages.replaceAll(stage -> {
            if (!(stage instanceof Stage.Join join)) {
                return stage;
            }
            digests.add(computeDigest(join.build()));
            return new Stage.Join(
                    join.joinType(), join.probeColumnCount(), NO_ROWS, join.condition(), join.outputColumns());
        });
        return new Key(
                new PanelTemplate(
                        new Fragment(
                                fragment.table(),
                                fragment.columns(),
                                fragment.bounds(),
                                fragment.context(),
                                stages,
                                fragment.output()),
                        template.hasWindow()),
                digests);
    }

    private HashCode computeDigest(Batch build) {
        Hasher hasher = Hashing.sha256().newHasher().putInt(build.rowCount());
        for (Vector column : build.columns()) {
            Function<Vector, HashCode> digester = _ -> Hashing.sha256()
                    .hashBytes(BatchCodec.encodeTransient(new Batch(List.of(column), build.rowCount())));
            hasher.putBytes((column.getSizeInBytes() < MIN_MEMOIZED_COLUMN_BYTES
                            ? digester.apply(column)
                            : columnDigests.get(column, digester))
                    .asBytes());
        }
        return hasher.hash();
    }
}
