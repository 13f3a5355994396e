package com.sonmar.sql.parser;

import static com.sonmar.functions.scalar.Identifiers.quoteIdentifier;

import com.google.common.collect.Lists;
import com.sonmar.sql.syntax.FromItem.TableReference;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** Replaces disjoint parts of a SQL text, and keeps the rest as it was written. Offsets refer to the original text. */
public final class SqlEditor {
    private final String sql;
    private final List<Token> tokens;
    private final NavigableMap<Integer, Replacement> replacementsByStart = new TreeMap<>();

    private record Replacement(int end, String text) {}

    public SqlEditor(String sql) {
        this.sql = sql;
        tokens = new Lexer(sql).readTokens();
    }

    /** Overrides an earlier replacement with the same {@code start}. */
    public void replaceRange(int start, int end, String text) {
        replacementsByStart.put(start, new Replacement(end, text));
    }

    /** In the dotted name at {@code offset}, renames the part that {@code laterPartCount} parts follow, if it is {@code oldName}. */
    public void replaceNamePart(int offset, int laterPartCount, String oldName, String newName) {
        int first = findTokenIndex(offset);
        int index = findLastNamePart(first) - 2 * laterPartCount;
        if (index >= first && tokens.get(index).text().equals(oldName) && !oldName.equals(newName)) {
            replaceTokens(index, index, quoteIdentifier(newName));
        }
    }

    /** Replaces all but the last part of the dotted name at {@code offset}, if it has several. */
    public void replaceQualifier(int offset, String text) {
        int first = findTokenIndex(offset);
        int last = findLastNamePart(first);
        if (last > first) {
            replaceTokens(first, last - 2, text);
        }
    }

    /** Removes the database from the name of {@code table}, if it has one. */
    public void removeDatabaseName(TableReference table) {
        int first = findTokenIndex(table.offset());
        int index = findLastNamePart(first) - 4;
        if (index >= first) {
            replaceTokens(index, index + 1, "");
        }
    }

    /** Replaces the string constant at {@code offset}, if its value is {@code oldValue}. */
    public void replaceString(int offset, String oldValue, String newValue) {
        int index = findTokenIndex(offset);
        if (index >= 0 && tokens.get(index).text().equals(oldValue)) {
            replaceTokens(index, index, "'" + newValue.replace("'", "''") + "'");
        }
    }

    /** Replaces {@code table} together with its alias. */
    public void replaceTable(TableReference table, String text) {
        int first = findTokenIndex(table.offset());
        int last = table.alias() == null
                ? findLastNamePart(first)
                : findTokenIndex(table.alias().offset());
        if (tokens.get(last + 1).matches("*")) {
            last++;
        } else if (tokens.get(last + 1).matches("(")) {
            while (!tokens.get(last).matches(")")) {
                last++;
            }
        }
        replaceTokens(first, last, text);
    }

    /** Turns {@code TABLE name}, if its name is at {@code nameOffset}, into {@code SELECT selectList FROM name}. */
    public void expandTableQuery(int nameOffset, String selectList) {
        int index = findTokenIndex(nameOffset) - 1;
        if (tokens.get(index).matches("table")) {
            replaceTokens(index, index, "SELECT " + selectList + " FROM");
        }
    }

    /** Returns whether one of {@code keywords} is outside all parentheses. */
    public boolean hasOuterKeyword(Set<String> keywords) {
        int depth = 0;
        for (Token token : tokens) {
            depth += token.matches("(") ? 1 : token.matches(")") ? -1 : 0;
            if (depth == 0 && token.isKeywordIn(keywords)) {
                return true;
            }
        }
        return false;
    }

    public String buildText() {
        StringBuilder result = new StringBuilder();
        int offset = 0;
        for (Map.Entry<Integer, Replacement> entry : replacementsByStart.entrySet()) {
            appendSeparated(result, sql.substring(offset, entry.getKey()));
            appendSeparated(result, entry.getValue().text());
            offset = entry.getValue().end();
        }
        appendSeparated(result, sql.substring(offset));
        return result.toString();
    }

    /** Keeps two words apart, as when the star of {@code SELECT*FROM t} is replaced. */
    private static void appendSeparated(StringBuilder result, String text) {
        if (!result.isEmpty()
                && !text.isEmpty()
                && Lexer.isIdentifierPart(result.charAt(result.length() - 1))
                && Lexer.isIdentifierPart(text.charAt(0))) {
            result.append(' ');
        }
        result.append(text);
    }

    private void replaceTokens(int first, int last, String text) {
        replaceRange(tokens.get(first).start(), tokens.get(last).end(), text);
    }

    private int findTokenIndex(int offset) {
        return Collections.binarySearch(Lists.transform(tokens, Token::start), offset);
    }

    private int findLastNamePart(int first) {
        int index = tokens.get(first).matches("only") ? first + 1 : first;
        while (tokens.get(index + 1).matches(".")) {
            index += 2;
        }
        return index;
    }
}
