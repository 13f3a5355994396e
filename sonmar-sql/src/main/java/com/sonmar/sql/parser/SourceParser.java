package com.sonmar.sql.parser;

import com.sonmar.common.error.SqlState;
import com.sonmar.sql.statement.SourceCommand;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Parses CREATE, ALTER and DROP KAFKA SOURCE. */
record SourceParser(TokenStream tokens) {
    @Nullable
    SourceCommand tryParseCommand() {
        if (tokens.acceptSequence("create", "kafka", "source")) {
            String name = tokens.parseIdentifier().name();
            tokens.expect("into");
            String tableName = new QueryParser(tokens, new ShapeBuilder())
                    .parseTableName()
                    .toRelationName()
                    .encode();
            return new SourceCommand.Create(name, tableName, parseOptions("with"));
        }
        if (tokens.acceptSequence("alter", "kafka", "source")) {
            return new SourceCommand.Alter(tokens.parseIdentifier().name(), parseOptions("set"));
        }
        if (tokens.acceptSequence("drop", "kafka", "source")) {
            boolean ifExists = tokens.acceptSequence("if", "exists");
            return new SourceCommand.Drop(tokens.parseIdentifier().name(), ifExists);
        }
        return null;
    }

    private Map<String, String> parseOptions(String keyword) {
        tokens.expect(keyword);
        Map<String, String> options = new HashMap<>();
        for (Map.Entry<String, String> option : tokens.parseParenthesizedList(this::parseOption)) {
            if (options.put(option.getKey(), option.getValue()) != null) {
                throw SqlState.INVALID_PARAMETER_VALUE.toException(
                        "option %s is specified more than once", option.getKey());
            }
        }
        return options;
    }

    private Map.Entry<String, String> parseOption() {
        StringBuilder name = new StringBuilder(tokens.parseLabel());
        while (tokens.accept(".")) {
            name.append('.').append(tokens.parseLabel());
        }
        tokens.expect("=");
        return Map.entry(name.toString(), tokens.parseOptionValue());
    }
}
