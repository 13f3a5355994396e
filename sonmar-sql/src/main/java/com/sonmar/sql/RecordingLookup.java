package com.sonmar.sql;

import com.sonmar.common.schema.CatalogObject.Source;
import com.sonmar.common.schema.CatalogObject.View;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.ColumnDefault;
import com.sonmar.common.schema.RelationName;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.sql.statement.ReadAccess;
import com.sonmar.sql.statement.TableLookup;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** Records the relations that binding one statement resolves. A cached plan does not depend on system tables, which change only with the release. */
final class RecordingLookup implements TableLookup {
    private final TableLookup lookup;
    private final List<Resolution> resolutions = new ArrayList<>();
    private final Map<String, Source> sourcesByName = new HashMap<>();

    private final Map<String, Source> systemSources = new HashMap<>();
    private final Map<RelationName, String> storedNames = new HashMap<>();

    private record Resolution(Function<TableLookup, Optional<?>> request, Object relation) {}

    /** What a cached plan depends on. */
    static final class UsedRelations {
        private final List<Resolution> resolutions;

        private UsedRelations(List<Resolution> resolutions) {
            this.resolutions = resolutions;
        }

        /** Returns what the names denote in {@code current} and what its role reads of them, or nothing if that is what was recorded. */
        Optional<List<Object>> findOtherAccesses(TableLookup current) {
            List<Resolution> accesses = resolutions.stream()
                    .filter(resolution -> resolution.relation() instanceof ReadAccess
                            || resolution.relation() instanceof String
                            || resolution.relation() instanceof Boolean)
                    .toList();
            return new UsedRelations(accesses).areUnchanged(current)
                    ? Optional.empty()
                    : Optional.of(accesses.stream()
                            .<Object>map(access -> access.request().apply(current))
                            .toList());
        }

        boolean areUnchanged(TableLookup current) {
            for (Resolution resolution : resolutions) {
                if (!resolution
                        .relation()
                        .equals(resolution.request().apply(current).orElse(null))) {
                    return false;
                }
            }
            return true;
        }
    }

    RecordingLookup(TableLookup lookup) {
        this.lookup = lookup;
    }

    @Override
    public String resolveName(RelationName name) {
        return storedNames.computeIfAbsent(
                name,
                _ -> recordRequest(tables -> Optional.of(tables.resolveName(name)))
                        .orElseThrow());
    }

    @Override
    public List<String> listStoredNames(String name) {
        return recordRequest(tables -> Optional.of(tables.listStoredNames(name)))
                .orElseThrow();
    }

    @Override
    public Map<Integer, ColumnDefault> getColumnDefaults(long tableId) {
        return recordRequest(tables -> Optional.of(tables.getColumnDefaults(tableId)))
                .orElseThrow();
    }

    @Override
    public RelationName splitName(String storedName) {
        return lookup.splitName(storedName);
    }

    @Override
    public Optional<TableDefinition> findTable(String name) {
        Optional<TableDefinition> table = recordRequest(tables -> tables.findTable(name));
        table.ifPresent(found -> addSource(name, found.id(), found.columns()));
        return table;
    }

    @Override
    public Optional<TableDefinition> findTableById(long id) {
        return recordRequest(tables -> tables.findTableById(id));
    }

    @Override
    public Optional<TableDefinition> findLatestTable(long id) {
        return recordRequest(tables -> tables.findLatestTable(id));
    }

    @Override
    public Optional<View> findView(String name) {
        Optional<View> view = recordRequest(tables -> tables.findView(name));
        view.ifPresent(found -> addSource(name, found.id(), found.columns()));
        return view;
    }

    @Override
    public Optional<View> findViewById(long id) {
        return recordRequest(tables -> tables.findViewById(id));
    }

    @Override
    public Optional<List<Column>> findSystemTable(String qualifiedName) {
        Optional<List<Column>> columns = lookup.findSystemTable(qualifiedName);
        columns.ifPresent(found -> {
            int end = qualifiedName.indexOf('.');
            systemSources.computeIfAbsent(
                    new RelationName(qualifiedName.substring(0, end), qualifiedName.substring(end + 1)).encode(),
                    _ -> Source.create(Source.SYSTEM_TABLE_ID, found));
        });
        return columns;
    }

    @Override
    public boolean hidesCatalogTable(String name) {
        return recordRequest(tables -> Optional.of(tables.hidesCatalogTable(name)))
                .orElseThrow();
    }

    @Override
    public ReadAccess resolveAccess(long relationId, long readerId) {
        return recordRequest(tables -> Optional.of(tables.resolveAccess(relationId, readerId)))
                .orElseThrow();
    }

    UsedRelations getUsedRelations() {
        return new UsedRelations(List.copyOf(resolutions));
    }

    /** Returns the relations that the statement's own text names, and the system tables that it or its views name. */
    Map<String, Source> getSources() {
        Map<String, Source> sources = new HashMap<>(systemSources);
        storedNames.forEach((name, storedName) -> {
            if (sourcesByName.get(storedName) instanceof Source source) {
                sources.put(name.encode(), source);
            }
        });
        return Map.copyOf(sources);
    }

    private <T> Optional<T> recordRequest(Function<TableLookup, Optional<T>> request) {
        Optional<T> relation = request.apply(lookup);
        relation.ifPresent(found -> resolutions.add(new Resolution(request::apply, found)));
        return relation;
    }

    private void addSource(String name, long relationId, List<Column> columns) {
        sourcesByName.put(name, Source.create(relationId, columns));
    }
}
