package com.sonmar.sql.statement;

import java.util.Map;

/** A statement about a Kafka source. Its options may include passwords. */
public sealed interface SourceCommand extends Command {
    record Create(String name, String tableName, Map<String, String> options) implements SourceCommand {}

    record Alter(String name, Map<String, String> options) implements SourceCommand {}

    record Drop(String name, boolean ifExists) implements SourceCommand {}

    default String getTag() {
        return switch (this) {
            case Create _ -> "CREATE KAFKA SOURCE";
            case Alter _ -> "ALTER KAFKA SOURCE";
            case Drop _ -> "DROP KAFKA SOURCE";
        };
    }
}
