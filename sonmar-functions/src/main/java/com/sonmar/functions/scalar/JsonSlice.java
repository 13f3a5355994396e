package com.sonmar.functions.scalar;

import com.google.common.primitives.Bytes;
import com.sonmar.common.type.ByteString;
import com.sonmar.functions.format.Jsonb;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The valid JSON value {@code data[start, end)}. Its children are found by skipping bytes, without a parse. */
record JsonSlice(byte[] data, int start, int end) {
    /** Returns the value without the white space around it. */
    static JsonSlice of(byte[] data, int start, int end) {
        int first = start;
        int last = end - 1;
        while (isSeparator(data[first])) {
            first++;
        }
        while (isSeparator(data[last])) {
            last--;
        }
        return new JsonSlice(data, first, last + 1);
    }

    boolean isObject() {
        return data[start] == '{';
    }

    boolean isArray() {
        return data[start] == '[';
    }

    /** Returns the elements of an array, or the keys and values of an object in turn. */
    Stream<JsonSlice> streamChildren() {
        return Stream.iterate(
                        Optional.ofNullable(isObject() || isArray() ? findChild(start + 1) : null),
                        Optional::isPresent,
                        previous -> previous.map(child -> findChild(child.end())))
                .map(Optional::orElseThrow);
    }

    /** Returns the first child that starts at {@code minIndex} or later. */
    private @Nullable JsonSlice findChild(int minIndex) {
        int index = minIndex;
        while (index < end - 1 && isSeparator(data[index])) {
            index++;
        }
        return index < end - 1 ? new JsonSlice(data, index, skipValue(index)) : null;
    }

    /** Of duplicate keys, the last one counts. */
    @Nullable
    JsonSlice findMember(ByteString key) {
        JsonSlice match = null;
        JsonSlice name = isObject() ? findChild(start + 1) : null;
        while (name != null) {
            JsonSlice value = Objects.requireNonNull(findChild(name.end()));
            if (name.hasText(key.bytes())) {
                match = value;
            }
            name = findChild(value.end());
        }
        return match;
    }

    /** Returns whether this string has the content {@code text}.  */
    private boolean hasText(byte[] text) {
        for (int index = 0; index < end - start - 2; index++) {
            byte character = data[start + 1 + index];
            if (character == '\\') {
                return new ByteString(text).equals(toText());
            }
            if (index == text.length || character != text[index]) {
                return false;
            }
        }
        return text.length == end - start - 2;
    }

    /** A negative {@code index} counts from the end. */
    @Nullable
    JsonSlice findElement(int index) {
        if (!isArray()) {
            return null;
        }
        long skippedCount = index < 0 ? index + streamChildren().count() : index;
        return skippedCount < 0
                ? null
                : streamChildren().skip(skippedCount).findFirst().orElse(null);
    }

    ByteString toJson() {
        return new ByteString(Arrays.copyOfRange(data, start, end));
    }

    /** Returns the content of a string, null for JSON's null, and the JSON of any other value. */
    @Nullable
    ByteString toText() {
        if (data[start] != '"') {
            return data[start] == 'n' ? null : toJson();
        }
        byte[] content = Arrays.copyOfRange(data, start + 1, end - 1);
        return Bytes.contains(content, (byte) '\\')
                ? Jsonb.mapTree(toJson().toString(), text -> ByteString.ofUtf8((String) text))
                : new ByteString(content);
    }

    private int skipValue(int valueStart) {
        int index = valueStart;
        int depth = 0;
        while (index < end - 1 && (depth > 0 || !isSeparator(data[index]))) {
            byte character = data[index++];
            if (character == '"') {
                while (data[index] != '"') {
                    index += data[index] == '\\' ? 2 : 1;
                }
                index++;
            } else if (character == '{' || character == '[') {
                depth++;
            } else if (character == '}' || character == ']') {
                depth--;
            }
        }
        return index;
    }

    private static boolean isSeparator(byte character) {
        return character <= ' ' || character == ',' || character == ':';
    }
}
