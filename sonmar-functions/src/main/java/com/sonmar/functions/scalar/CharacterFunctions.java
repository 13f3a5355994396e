package com.sonmar.functions.scalar;

import static com.sonmar.common.type.DataType.BOOLEAN;
import static com.sonmar.common.type.DataType.INTEGER;
import static com.sonmar.common.type.DataType.TEXT;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.primitives.Ints;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.DataType;
import com.sonmar.functions.scalar.ScalarFunction.Trait;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** String functions that convert, replace or split by characters. */
final class CharacterFunctions {
    private static final Pattern WORD = Pattern.compile("[A-Za-z0-9]+");

    private CharacterFunctions() {}

    static void register(FunctionRegistry registry) {
        registry.defineBoxed(
                "ascii",
                List.of(TEXT),
                INTEGER,
                row -> row.getText(0).codePoints().findFirst().orElse(0));
        registry.defineBoxed("chr", List.of(INTEGER), TEXT, row -> toCharacter(row.getInt(0)));
        registry.defineBoxed(
                "^@", List.of(TEXT, TEXT), BOOLEAN, row -> row.getText(0).startsWith(row.getText(1)));
        registry.defineBoxed(
                "initcap",
                List.of(TEXT),
                TEXT,
                row -> WORD.matcher(row.getText(0))
                        .replaceAll(word -> Ascii.toUpperCase(word.group().charAt(0))
                                + Ascii.toLowerCase(word.group().substring(1))));
        registry.defineBoxed("translate", List.of(TEXT, TEXT, TEXT), TEXT, CharacterFunctions::translateCharacters);
        registry.defineBoxed(
                "overlay",
                List.of(TEXT, TEXT, INTEGER),
                TEXT,
                row -> overlayText(row, row.getText(1).codePoints().count()));
        registry.defineBoxed(
                "overlay", List.of(TEXT, TEXT, INTEGER, INTEGER), TEXT, row -> overlayText(row, row.getLong(3)));
        for (DataType[] types : List.of(new DataType[] {TEXT, TEXT}, new DataType[] {TEXT, TEXT, TEXT})) {
            registry.define("string_to_array")
                    .withParameters(types)
                    .withResult(DataType.ofArray(TEXT))
                    .withTraits(Trait.ACCEPTS_NULL, Trait.NEVER_FAILS)
                    .implementBoxed(CharacterFunctions::splitText);
        }
    }

    private static String toCharacter(int codePoint) {
        if (codePoint <= 0
                || !Character.isValidCodePoint(codePoint)
                || Character.getType(codePoint) == Character.SURROGATE) {
            throw (codePoint < 0 ? SqlState.INVALID_PARAMETER_VALUE : SqlState.PROGRAM_LIMIT_EXCEEDED)
                    .toException("character number %d is not valid in text", codePoint);
        }
        return Character.toString(codePoint);
    }

    private static String translateCharacters(Row row) {
        int[] sources = row.getText(1).codePoints().toArray();
        int[] targets = row.getText(2).codePoints().toArray();
        StringBuilder result = new StringBuilder();
        row.getText(0).codePoints().forEach(character -> {
            int index = Ints.indexOf(sources, character);
            if (index < targets.length) {
                result.appendCodePoint(index < 0 ? character : targets[index]);
            }
        });
        return result.toString();
    }

    private static String overlayText(Row row, long replacedCount) {
        long keptCount = row.getLong(2) - 1;
        if (keptCount < 0) {
            throw SqlState.SUBSTRING_ERROR.toException("overlay() position %d is not positive", row.getLong(2));
        }
        String text = row.getText(0);
        return StringFunctions.getPrefix(text, keptCount)
                + row.getText(1)
                + text.substring(StringFunctions.getPrefix(text, keptCount + replacedCount)
                        .length());
    }

    /** A null delimiter splits into characters. */
    private static @Nullable List<@Nullable Object> splitText(Row row) {
        if (row.findObject(0) == null) {
            return null;
        }
        String text = row.getText(0);
        String nullText = row.getArgumentCount() > 2 ? Objects.toString(row.findObject(2), null) : null;
        Stream<String> fields = row.findObject(1) == null || text.isEmpty()
                ? text.codePoints().mapToObj(Character::toString)
                : row.getText(1).isEmpty()
                        ? Stream.of(text)
                        : Splitter.on(row.getText(1)).splitToStream(text);
        return ArrayFunctions.toTextArray(
                fields.<@Nullable String>map(field -> field.equals(nullText) ? null : field), row);
    }
}
