package com.sonmar.common.schema;

import com.sonmar.common.security.AccessOption;
import com.sonmar.common.security.DefaultGrant;
import com.sonmar.common.security.Privilege;
import com.sonmar.common.security.RoleFlag;
import com.sonmar.common.security.RoleProfile;
import com.sonmar.common.security.RowPolicy;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What the catalog versions beside tables. Unlike a table, it is never sent to workers. */
public sealed interface CatalogObject {
    /** Returns a key that is unique among all tables and objects. */
    long id();

    /**
     * A view. Its text is bound through {@code sources}, so renaming or adding a column changes only the value of a whole row.
     *
     * @param sources the relation that each encoded {@link RelationName} in {@code sql} denoted when the view was defined; a system table has its qualified name, and
     *     is left out by releases up to 0.4.0
     * @param timeZone the zone of the text's {@code timestamptz} literals; null in a view of a version that did not record it
     * @param summary null unless the view is materialized
     */
    record View(
            long id,
            String name,
            String sql,
            List<Column> columns,
            Map<String, Source> sources,
            @Nullable String timeZone,
            @Nullable DeclaredSummary summary)
            implements CatalogObject {
        public View withSummary(DeclaredSummary newSummary) {
            return new View(id, name, sql, columns, sources, timeZone, newSummary);
        }

        public View withIdentity(long newId, String newName) {
            return new View(newId, newName, sql, columns, sources, timeZone, summary);
        }

        public View withColumns(List<Column> newColumns) {
            return new View(id, name, sql, newColumns, sources, timeZone, summary);
        }

        public boolean dependsOn(long relationId) {
            return sources.values().stream().anyMatch(source -> source.relationId() == relationId);
        }
    }

    /** A cut that stays readable, whatever {@code cut.retention} is, while a readable catalog version contains it. */
    record SavedCut(long id, String name, long catalogVersion, List<Long> positions, long timestampMicros)
            implements CatalogObject {
        /** Returns whether {@code other} differs at most in its ID and name. */
        public boolean isSameCut(SavedCut other) {
            return equals(new SavedCut(id, name, other.catalogVersion, other.positions, other.timestampMicros));
        }
    }

    /** Extends the log coverage of the tables that have no new entries, so that they need no commits of their own. */
    record IdleTables(List<IdleGroup> groups) implements CatalogObject {
        public static final long ID = Long.MIN_VALUE;

        @Override
        public long id() {
            return ID;
        }
    }

    /**
     * Tables whose snapshots hold all their entries before {@code positions}.
     *
     * @param timestampMillis {@code positions} include every write that was acknowledged before this time
     * @param snapshotIds by table ID; 0 for a table without a snapshot
     */
    record IdleGroup(List<Long> positions, long timestampMillis, Map<Long, Long> snapshotIds) {}

    /** A schema, whose ID is the key of its grants. The schema {@code public} is not stored. */
    record Schema(long id, String name, long ownerId) implements CatalogObject {
        /** The key of the grants on the database, which allow creating schemas and temporary relations. */
        public static final long DATABASE_ID = -2;

        public static final Schema PUBLIC = new Schema(0, "public", Account.ADMIN_ID);

        /** The name by which statements refer to their session's temporary schema. */
        public static final String TEMPORARY_ALIAS = "pg_temp";

        public static final String TEMPORARY_PREFIX = "pg_temp_";

        private static final Pattern TEMPORARY_NAME = Pattern.compile(TEMPORARY_PREFIX + "\\p{XDigit}+_\\d+");

        public boolean isTemporary() {
            return name.startsWith(TEMPORARY_PREFIX);
        }

        /** Returns {@code text} with the alias for each temporary schema's name, so that it is equal in all sessions. */
        public static String replaceTemporaryNames(String text) {
            return text.contains(TEMPORARY_PREFIX)
                    ? TEMPORARY_NAME.matcher(text).replaceAll(TEMPORARY_ALIAS)
                    : text;
        }

        /** Returns whether {@code storedName} is in the temporary schema of any session. */
        public static boolean isTemporaryRelation(String storedName) {
            return storedName.startsWith(TEMPORARY_PREFIX) && storedName.contains(".");
        }
    }

    /** The defaults of a table's columns, by column ID. */
    record ColumnDefaults(long tableId, Map<Integer, ColumnDefault> defaults) implements CatalogObject {
        private static final long FIRST_OBJECT_ID = -(1L << 61);

        public static long toObjectId(long tableId) {
            return FIRST_OBJECT_ID - tableId;
        }

        @Override
        public long id() {
            return toObjectId(tableId);
        }
    }

    /** A table or view that a view reads, with the column names that the view's text uses, by column ID. */
    record Source(long relationId, Map<Integer, String> columnNames) {
        /** The {@code relationId} of every system table. No table or view has it. */
        public static final long SYSTEM_TABLE_ID = 0;

        /** Returns the distinct IDs of the tables and views among {@code sources}. */
        public static List<Long> listRelationIds(Map<String, Source> sources) {
            return sources.values().stream()
                    .map(Source::relationId)
                    .filter(id -> id != SYSTEM_TABLE_ID)
                    .distinct()
                    .toList();
        }

        public static Source create(long relationId, List<Column> columns) {
            return new Source(relationId, columns.stream().collect(Collectors.toMap(Column::id, Column::name)));
        }
    }

    /** The comments of a table or view, by column ID; {@link #RELATION} is the key of its own comment. */
    record Comments(long relationId, Map<Integer, String> texts) implements CatalogObject {
        public static final int RELATION = 0;

        public static long toObjectId(long relationId) {
            return -relationId;
        }

        @Override
        public long id() {
            return toObjectId(relationId);
        }
    }

    /**
     * The owner, options and row policies of a table or view. A relation without this object belongs to the built-in user. That of a table
     * with row security or a {@code schemaId} outlasts the table while a grant does, since older cuts still read it; its {@code ownerId} then has no effect.
     *
     * @param schemaId the schema to which a table was last moved; null if it was not, or only by release 0.4.0
     */
    record RelationAccess(
            long relationId,
            long ownerId,
            Set<AccessOption> options,
            List<RowPolicy> policies,
            @Nullable Long schemaId) implements CatalogObject {
        private static final long FIRST_OBJECT_ID = -(1L << 62);

        public static long toObjectId(long relationId) {
            return FIRST_OBJECT_ID - relationId;
        }

        @Override
        public long id() {
            return toObjectId(relationId);
        }

        public RelationAccess withOwner(long newOwnerId) {
            return new RelationAccess(relationId, newOwnerId, options, policies, schemaId);
        }

        public RelationAccess withSchema(long newSchemaId) {
            return new RelationAccess(relationId, ownerId, options, policies, newSchemaId);
        }

        /** Sets or clears each option that is a key of {@code changes}. */
        public RelationAccess withOptions(Map<AccessOption, Boolean> changes) {
            Set<AccessOption> newOptions = Arrays.stream(AccessOption.values())
                    .filter(option -> changes.getOrDefault(option, options.contains(option)))
                    .collect(Collectors.toSet());
            return new RelationAccess(relationId, ownerId, newOptions, policies, schemaId);
        }

        public RelationAccess withPolicies(List<RowPolicy> newPolicies) {
            return new RelationAccess(relationId, ownerId, options, List.copyOf(newPolicies), schemaId);
        }
    }

    /**
     * A role, or under {@link #PUBLIC_NAME} the grants of every role.
     *
     * @param verifier the password's SCRAM verifier; null if the role has no password
     * @param grants by the ID of a table, view or schema
     * @param columnGrants the IDs of the columns that it may read, by the ID of a table or view
     */
    record Account(
            long id,
            String name,
            @Nullable String verifier,
            boolean superuser,
            Map<Long, Set<Privilege>> grants,
            Map<Long, Set<Integer>> columnGrants,
            Set<DefaultGrant> defaultGrants,
            RoleProfile profile)
            implements CatalogObject {
        public static final String PUBLIC_NAME = "public";

        /** The ID of the built-in user, which has no stored account. */
        public static final long ADMIN_ID = 0;

        /** Releases up to 0.3.0 stored none of the last three components. */
        public Account {
            columnGrants = Objects.requireNonNullElse(columnGrants, Map.of());
            defaultGrants = Objects.requireNonNullElse(defaultGrants, Set.of());
            profile = Objects.requireNonNullElse(profile, RoleProfile.DEFAULT);
        }

        /** Defines a plain user. */
        public Account(
                long id, String name, @Nullable String verifier, boolean superuser, Map<Long, Set<Privilege>> grants) {
            this(id, name, verifier, superuser, grants, Map.of(), Set.of(), RoleProfile.DEFAULT);
        }

        public boolean hasFlag(RoleFlag flag) {
            return profile.flags().contains(flag);
        }

        public boolean hasPrivilege(long tableId, Privilege privilege) {
            return grants.getOrDefault(tableId, Set.of()).contains(privilege);
        }

        @Override
        public String toString() {
            return "Account[" + name + "]";
        }
    }

    /**
     * Loads a Kafka topic into a table.
     *
     * @param streamName the prefix of its tasks' progress registers and log streams, unique across clusters
     * @param topicId tells the topic from a later one of the same name
     * @param options name credentials only by their files
     */
    record KafkaSource(
            long id,
            String name,
            long tableId,
            long errorTableId,
            String streamName,
            String topicId,
            Map<String, String> options)
            implements CatalogObject {
        public KafkaSource withOptions(Map<String, String> newOptions) {
            return new KafkaSource(id, name, tableId, errorTableId, streamName, topicId, newOptions);
        }

        @Override
        public String toString() {
            return "KafkaSource[" + name + "]";
        }
    }

    /** Releases up to 0.3.0 stored it during a commit. It has no effect. */
    record WriteLock(long id, long tableId, boolean hasNoWrites) implements CatalogObject {}
}
