package com.sonmar.sql.parser;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.memory.HeapLimit;
import com.sonmar.functions.format.ExponentLimit;
import com.sonmar.sql.parser.Token.Kind;
import com.sonmar.sql.syntax.SqlException;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Splits SQL text into tokens by PostgreSQL's rules, with {@code standard_conforming_strings} on. */
final class Lexer {
    static final int MAX_TEXT_LENGTH = 64 << 20;
    static final int MAX_TOKEN_COUNT = 8_000_000;

    /** With its share of the syntax tree and the plan a token takes about 128 bytes. */
    private static final long MAX_TOKEN_COUNT_IN_HEAP = HeapLimit.SQL_TOKENS.getBytes() / 128;

    private static final int MAX_IDENTIFIER_BYTES = 63;
    private static final String PUNCTUATION = "(),;[].:";
    private static final String[] PUNCTUATION_TEXTS = PUNCTUATION.split("");
    private static final String OPERATOR_CHARACTERS = "+-*/<>=~!@#%^&|`?";
    private static final String NONSTANDARD_OPERATOR_CHARACTERS = "~!@#%^&|`?";

    private final String text;
    private final List<Token> tokens = new ArrayList<>();
    private final NavigableMap<Integer, String> hints = new TreeMap<>();
    private final ExponentLimit exponents = new ExponentLimit();
    private int position;

    Lexer(String text) {
        if (text.length() > MAX_TEXT_LENGTH) {
            throw SqlState.PROGRAM_LIMIT_EXCEEDED.toException(
                    "SQL text of %d characters exceeds the limit of %d", text.length(), MAX_TEXT_LENGTH);
        }
        this.text = text;
    }

    /** Returns all tokens; the last is END. */
    List<Token> readTokens() {
        for (skipIgnoredText(); position < text.length(); skipIgnoredText()) {
            if (tokens.size() == MAX_TOKEN_COUNT) {
                throw SqlState.PROGRAM_LIMIT_EXCEEDED.toException(
                        "SQL text exceeds the limit of %d tokens; use COPY for bulk loads", MAX_TOKEN_COUNT);
            }
            if (tokens.size() == MAX_TOKEN_COUNT_IN_HEAP) {
                throw SqlState.OUT_OF_MEMORY.toException(
                        "SQL text has more than the %d tokens that fit in this node's heap; use COPY for bulk loads",
                        MAX_TOKEN_COUNT_IN_HEAP);
            }
            tokens.add(readToken());
        }
        tokens.add(new Token(Kind.END, "", position, position));
        return tokens;
    }

    /** Returns the bodies of the comments that begin with a plus sign, by their index in the text. */
    NavigableMap<Integer, String> getHints() {
        return hints;
    }

    private Token readToken() {
        int start = position;
        char first = text.charAt(start);
        if (isDigit(first) || (first == '.' && isDigit(getCharacter(start + 1)))) {
            return readNumber();
        }
        if (first == '\'') {
            return createToken(Kind.STRING, readString(start, false), start);
        }
        if (isIdentifierStart(first)) {
            return readWord();
        }
        if (text.startsWith("::", start)) {
            position += 2;
            return createToken(Kind.PUNCTUATION, "::", start);
        }
        int punctuation = PUNCTUATION.indexOf(first);
        if (punctuation >= 0) {
            position++;
            return createToken(Kind.PUNCTUATION, PUNCTUATION_TEXTS[punctuation], start);
        }
        if (first == '"') {
            return readQuotedIdentifier();
        }
        if (first == '$') {
            return isDigit(getCharacter(start + 1)) ? readParameter() : readDollarString();
        }
        if (OPERATOR_CHARACTERS.indexOf(first) >= 0) {
            return readOperator();
        }
        throw createError(start, "syntax error at or near \"" + first + "\"");
    }

    private void skipIgnoredText() {
        for (skipSpaceAndLineComments(); text.startsWith("/*", position); skipSpaceAndLineComments()) {
            skipBlockComment();
        }
    }

    /** Returns whether a line break was skipped. */
    private boolean skipSpaceAndLineComments() {
        boolean sawLineBreak = false;
        boolean inComment = false;
        for (; position < text.length(); position++) {
            char character = text.charAt(position);
            if (character == '\n' || character == '\r') {
                sawLineBreak = true;
                inComment = false;
            } else if (character == '-' && getCharacter(position + 1) == '-') {
                inComment = true;
            } else if (!inComment && character != ' ' && character != '\t' && character != '\f') {
                break;
            }
        }
        return sawLineBreak;
    }

    private void skipBlockComment() {
        int start = position;
        int depth = 0;
        do {
            if (position >= text.length()) {
                throw createError(start, "unterminated /* comment");
            } else if (text.startsWith("/*", position)) {
                depth++;
                position += 2;
            } else if (text.startsWith("*/", position)) {
                depth--;
                position += 2;
            } else {
                position++;
            }
        } while (depth > 0);
        // A row of plus or minus signs decorates a comment.
        if (text.charAt(start + 2) == '+' && "+-".indexOf(text.charAt(start + 3)) < 0) {
            String body = text.substring(start + 3, position - 2).strip();
            if (!body.isEmpty()) {
                hints.put(start, body);
            }
        }
    }

    private Token readWord() {
        int start = position;
        while (isIdentifierPart(getCharacter(position)) || getCharacter(position) == '$') {
            position++;
        }
        char[] characters = new char[position - start];
        for (int index = 0; index < characters.length; index++) {
            char character = text.charAt(start + index);
            characters[index] = character >= 'A' && character <= 'Z' ? Character.toLowerCase(character) : character;
        }
        String word = new String(characters);
        if (word.equals("e") && getCharacter(position) == '\'') {
            return createToken(Kind.STRING, readString(start, true), start);
        }
        if (word.length() == 1 && "bxn".contains(word) && getCharacter(position) == '\'') {
            throw SqlException.forUnsupported(start, "the string prefix " + word.toUpperCase(Locale.ROOT));
        }
        if (word.equals("u") && (text.startsWith("&'", position) || text.startsWith("&\"", position))) {
            throw SqlException.forUnsupported(start, "the prefix U&");
        }
        return createToken(Kind.WORD, truncateIdentifier(word), start);
    }

    private Token readQuotedIdentifier() {
        int start = position;
        do {
            position = text.indexOf('"', position + 1) + 1;
            if (position == 0) {
                throw createError(start, "unterminated quoted identifier");
            }
        } while (getCharacter(position) == '"');
        if (position == start + 2) {
            throw createError(start, "zero-length delimited identifier");
        }
        String name = text.substring(start + 1, position - 1).replace("\"\"", "\"");
        return createToken(Kind.QUOTED_IDENTIFIER, truncateIdentifier(name), start);
    }

    private static String truncateIdentifier(String name) {
        if (name.length() * 3 <= MAX_IDENTIFIER_BYTES) {
            return name;
        }
        CharBuffer characters = CharBuffer.wrap(name);
        StandardCharsets.UTF_8.newEncoder().encode(characters, ByteBuffer.allocate(MAX_IDENTIFIER_BYTES), true);
        return name.substring(0, characters.position());
    }

    /** Reads a quoted string, and its continuations: quoted strings that follow it after a line break. */
    private String readString(int start, boolean withEscapes) {
        String value = readStringPart(start, withEscapes);
        if (isStringContinued()) {
            StringBuilder parts = new StringBuilder(value);
            do {
                parts.append(readStringPart(start, withEscapes));
            } while (isStringContinued());
            value = parts.toString();
        }
        return withEscapes ? EscapeStrings.decode(value, start) : value.replace("''", "'");
    }

    private String readStringPart(int start, boolean withEscapes) {
        int contentStart = ++position;
        for (; position < text.length(); position++) {
            char character = text.charAt(position);
            if (character == '\'' && getCharacter(position + 1) != '\'') {
                return text.substring(contentStart, position++);
            }
            if (character == '\'' || (withEscapes && character == '\\')) {
                position++;
            }
        }
        throw createError(start, "unterminated quoted string");
    }

    private boolean isStringContinued() {
        int end = position;
        if (skipSpaceAndLineComments() && getCharacter(position) == '\'') {
            return true;
        }
        position = end;
        return false;
    }

    private Token readDollarString() {
        int start = position++;
        while (isIdentifierPart(getCharacter(position))) {
            position++;
        }
        if (getCharacter(position) != '$') {
            throw createError(start, "syntax error at or near \"$\"");
        }
        String delimiter = text.substring(start, ++position);
        int end = text.indexOf(delimiter, position);
        if (end < 0) {
            throw createError(start, "unterminated dollar-quoted string");
        }
        String value = text.substring(position, end);
        position = end + delimiter.length();
        return createToken(Kind.STRING, value, start);
    }

    private Token readParameter() {
        int start = position++;
        skipDigits();
        checkNoTrailingLetters(start, "parameter");
        return createToken(Kind.PARAMETER, text.substring(start + 1, position), start);
    }

    private Token readNumber() {
        int start = position;
        skipDigits();
        if (getCharacter(position) == '.' && getCharacter(position + 1) != '.') {
            position++;
            skipDigits();
        }
        if (getCharacter(position) == 'e' || getCharacter(position) == 'E') {
            char sign = getCharacter(position + 1);
            int exponentStart = position + (sign == '+' || sign == '-' ? 2 : 1);
            if (isDigit(getCharacter(exponentStart))) {
                position = exponentStart;
                skipDigits();
                exponents.addText(text.substring(start, position));
            }
        }
        checkNoTrailingLetters(start, "numeric literal");
        return createToken(Kind.NUMBER, text.substring(start, position), start);
    }

    private void checkNoTrailingLetters(int start, String tokenName) {
        if (isIdentifierStart(getCharacter(position))) {
            throw createError(
                    start,
                    "trailing junk after " + tokenName + " at or near \"" + text.substring(start, position + 1) + "\"");
        }
    }

    /** An operator ends before a comment, and ends with a sign only if it has a character that SQL's operators lack. */
    private Token readOperator() {
        int start = position;
        boolean mayEndWithSign = false;
        do {
            mayEndWithSign |= NONSTANDARD_OPERATOR_CHARACTERS.indexOf(text.charAt(position++)) >= 0;
            if (position - start > MAX_IDENTIFIER_BYTES) {
                throw createError(start, "operator too long");
            }
        } while (OPERATOR_CHARACTERS.indexOf(getCharacter(position)) >= 0
                && !text.startsWith("--", position)
                && !text.startsWith("/*", position));
        while (!mayEndWithSign && position > start + 1 && "+-".indexOf(text.charAt(position - 1)) >= 0) {
            position--;
        }
        String symbol = text.substring(start, position);
        return createToken(Kind.OPERATOR, symbol.equals("!=") ? "<>" : symbol, start);
    }

    private void skipDigits() {
        while (isDigit(getCharacter(position))) {
            position++;
        }
    }

    private char getCharacter(int index) {
        return index < text.length() ? text.charAt(index) : '\0';
    }

    private Token createToken(Kind kind, String value, int start) {
        return new Token(kind, value, start, position);
    }

    private static SqlException createError(int offset, String message) {
        return new SqlException(SqlState.SYNTAX_ERROR, offset, "%s", message);
    }

    private static boolean isDigit(char character) {
        return character >= '0' && character <= '9';
    }

    private static boolean isIdentifierStart(char character) {
        return character >= 0x80 || character == '_' || Character.isLetter(character);
    }

    static boolean isIdentifierPart(char character) {
        return isIdentifierStart(character) || isDigit(character);
    }
}
