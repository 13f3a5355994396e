package com.sonmar.functions.scalar;

import com.google.common.primitives.Bytes;
import com.sonmar.common.type.ByteString;
import com.sonmar.functions.format.Jsonb;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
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
    List<JsonSlice> listChildren() {
        List<JsonSlice> children = new ArrayList<>();
        int index = isObject() || isArray() ? start + 1 : end;
        while (index < end - 1) {
            if (isSeparator(data[index])) {
                index++;
            } else {
                children.add(new JsonSlice(data, index, skipValue(index)));
                index = children.getLast().end();
            }
        }
        return children;
    }

    /** Of duplicate keys, the last one counts. */
    @Nullable
    JsonSlice findMember(ByteString key) {
        List<JsonSlice> children = isObject() ? listChildren() : List.of();
        for (int index = children.size() - 2; index >= 0; index -= 2) {
            if (key.equals(children.get(index).toText())) {
                return children.get(index + 1);
            }
        }
        return null;
    }

    /** A negative {@code index} counts from the end. */
    @Nullable
    JsonSlice findElement(int index) {
        List<JsonSlice> children = isArray() ? listChildren() : List.of();
        return index >= children.size() || index < -children.size()
                ? null
                : children.get(Math.floorMod(index, children.size()));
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
