package com.sonmar.gateway.session;

import java.util.regex.Pattern;

/** Removes passwords from the text of a message, for every log and system table that shows one. */
final class StatementRedactor {
    /** The start of a statement whose options may include a password. */
    private static final Pattern SECRET_PREFIX =
            Pattern.compile("(?is)(\\b(?:create|alter)\\b.*?\\b(?:user|role|kafka)\\b).*");

    /** A failed statement may be misspelled, so that its command does not show it to have a secret. */
    private static final Pattern SECRET_OPTION = Pattern.compile("(?is)(password|jaas).*");

    private StatementRedactor() {}

    /** Returns {@code sql} up to the first point after which it may hold a secret. */
    static String redactSecrets(String sql) {
        return SECRET_OPTION
                .matcher(SECRET_PREFIX.matcher(sql).replaceFirst("$1 ..."))
                .replaceFirst("$1 ...");
    }
}
