package com.sonmar.functions.scalar;

import com.google.common.base.Ascii;
import com.sonmar.common.error.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Converts between names and their spelling in SQL. */
public final class Identifiers {
    /** The keywords that PostgreSQL quotes as identifiers. */
    public static final Set<String> QUOTED_KEYWORDS = ResourceLines.read(Identifiers.class, "quoted-keywords.txt");

    private static final Pattern PLAIN_IDENTIFIER = Pattern.compile("[a-z_][a-z0-9_]*");
    private static final Pattern NAME_PART = Pattern.compile(
            "\\G\\s*+(?:\"((?:[^\"]++|\"\")++)\"|([A-Za-z_\\P{ASCII}][\\w$\\P{ASCII}]*+))\\s*+(\\.|\\z)");

    private static final int PART_BYTES = 48;

    private Identifiers() {}

    public static String quoteIdentifier(String name) {
        return PLAIN_IDENTIFIER.matcher(name).matches() && !QUOTED_KEYWORDS.contains(name)
                ? name
                : '"' + name.replace("\"", "\"\"") + '"';
    }

    /** Returns the parts of a name such as {@code public."Events"}. */
    static List<String> parseQualifiedName(String text) {
        List<String> parts = new ArrayList<>();
        for (Matcher part = NAME_PART.matcher(text); part.find(); ) {
            StringFunctions.checkAddedLength((long) PART_BYTES * parts.size());
            parts.add(
                    part.group(1) == null
                            ? Ascii.toLowerCase(part.group(2))
                            : part.group(1).replace("\"\"", "\""));
            if (part.group(3).isEmpty()) {
                return parts;
            }
        }
        throw SqlState.INVALID_PARAMETER_VALUE.toException("string is not a valid identifier: \"%s\"", text);
    }
}
