package com.sonmar.sql.parser;

import java.util.Set;

/**
 * A lexical token.
 *
 * @param text the value: a word in lower case, a string without quotes and escapes
 * @param start its first index in the SQL text
 * @param end exclusive
 */
record Token(Kind kind, String text, int start, int end) {
    enum Kind {
        /** A keyword or an unquoted identifier. */
        WORD,
        QUOTED_IDENTIFIER,
        STRING,
        NUMBER,
        PARAMETER,
        OPERATOR,
        PUNCTUATION,
        END
    }

    /** Returns whether this is the keyword, operator or punctuation {@code expected}. */
    boolean matches(String expected) {
        return (kind == Kind.WORD || kind == Kind.OPERATOR || kind == Kind.PUNCTUATION) && text.equals(expected);
    }

    boolean isKeywordIn(Set<String> keywords) {
        return kind == Kind.WORD && keywords.contains(text);
    }

    /** Returns whether this is an identifier or any keyword. */
    boolean isLabel() {
        return kind == Kind.WORD || kind == Kind.QUOTED_IDENTIFIER;
    }

    /** Returns whether this may name a table or a column. */
    boolean isIdentifier() {
        return isLabel() && !isKeywordIn(Keywords.RESERVED) && !isKeywordIn(Keywords.FUNCTION_NAMES);
    }
}
