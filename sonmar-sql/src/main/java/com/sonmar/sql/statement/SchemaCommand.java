package com.sonmar.sql.statement;

import com.sonmar.common.schema.ColumnDefault;
import com.sonmar.common.security.AccessOption;
import com.sonmar.common.type.DataType;
import com.sonmar.sql.syntax.StatementNode.ColumnDefinition;
import com.sonmar.sql.syntax.StatementNode.Option;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A statement that changes the catalog and is checked against the version that it changes. The names of its relations are encoded
 * {@link com.sonmar.common.schema.RelationName}s, until the session replaces them by the stored ones.
 */
public sealed interface SchemaCommand extends Command {
    String getTag();

    enum RelationKind {
        TABLE,
        VIEW,
        MATERIALIZED_VIEW;

        /** Returns the keywords of this kind, in upper case. */
        public String getKeywords() {
            return name().replace('_', ' ');
        }
    }

    record Drop(RelationKind kind, List<String> names, boolean ifExists, boolean cascade) implements SchemaCommand {
        @Override
        public String getTag() {
            return "DROP " + kind.getKeywords();
        }
    }

    record DropSchema(List<String> names, boolean ifExists, boolean cascade) implements SchemaCommand {
        @Override
        public String getTag() {
            return "DROP SCHEMA";
        }
    }

    /** As in PostgreSQL, ALTER TABLE also renames a view and its columns. */
    record Alter(RelationKind kind, String name, boolean ifExists, List<Action> actions) implements SchemaCommand {
        @Override
        public String getTag() {
            return "ALTER " + kind.getKeywords();
        }
    }

    record Truncate(List<String> names) implements SchemaCommand {
        @Override
        public String getTag() {
            return "TRUNCATE TABLE";
        }
    }

    record CreateView(
            String name,
            boolean orReplace,
            List<String> columnNames,
            String sql,
            @Nullable String timeZone) implements SchemaCommand {

        @Override
        public String getTag() {
            return "CREATE VIEW";
        }
    }

    /** CREATE VIEW with a WITH clause. */
    record CreateViewWithOptions(CreateView view, Map<AccessOption, Boolean> options) implements SchemaCommand {
        @Override
        public String getTag() {
            return view.getTag();
        }
    }

    record CreateMaterializedView(CreateView view, boolean ifNotExists) implements SchemaCommand {
        @Override
        public String getTag() {
            return "CREATE MATERIALIZED VIEW";
        }
    }

    /** A materialized view is always fresh, so the name is checked and nothing changes. */
    record RefreshMaterializedView(String name) implements SchemaCommand {
        @Override
        public String getTag() {
            return "REFRESH MATERIALIZED VIEW";
        }
    }

    /** The comment of a column has a {@code column} and no {@code kind}. An empty {@code text} removes the comment. */
    record SetComment(
            @Nullable RelationKind kind,
            String name,
            @Nullable String column,
            String text) implements SchemaCommand {
        @Override
        public String getTag() {
            return "COMMENT";
        }
    }

    /** An index that is not unique. It cannot change a result, so it is checked and then ignored. */
    record CreateIndex(String table, List<String> columnNames) implements SchemaCommand {
        @Override
        public String getTag() {
            return "CREATE INDEX";
        }
    }

    sealed interface Action {}

    record RenameRelation(String newName) implements Action {}

    record RenameColumn(String column, String newName) implements Action {}

    record AddColumn(ColumnDefinition column, boolean ifNotExists) implements Action {}

    record DropColumn(String column, boolean ifExists, boolean cascade) implements Action {}

    record SetColumnType(String column, DataType type) implements Action {}

    /** {@code value} is null for DROP DEFAULT. Its time zone is empty until the session sets it. */
    record SetDefault(String column, @Nullable ColumnDefault value) implements Action {}

    record DropNotNull(String column) implements Action {}

    record SetOptions(List<Option> options) implements Action {}

    record ResetOptions(List<String> names) implements Action {}
}
