package com.sonmar.functions.format;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** A growable, reusable buffer that writes integers in network byte order. It is not thread-safe. */
public final class ByteOutput {
    private byte[] bytes = new byte[64];
    private int size;

    /** Returns the backing array, which is valid up to {@link #size} and until the next write. */
    public byte[] getBytes() {
        return bytes;
    }

    public int size() {
        return size;
    }

    public void reset() {
        size = 0;
    }

    /** Discards the bytes from {@code newSize} on. */
    public void truncate(int newSize) {
        size = Math.min(size, newSize);
    }

    public byte[] toByteArray() {
        return Arrays.copyOf(bytes, size);
    }

    public void writeByte(int value) {
        reserve(1);
        bytes[size++] = (byte) value;
    }

    public void writeBytes(byte[] source) {
        writeBytes(source, 0, source.length);
    }

    public void writeBytes(byte[] source, int start, int end) {
        reserve(end - start);
        System.arraycopy(source, start, bytes, size, end - start);
        size += end - start;
    }

    public void writeShort(int value) {
        writeByte(value >> Byte.SIZE);
        writeByte(value);
    }

    public void writeInt(int value) {
        reserve(Integer.BYTES);
        setInt(size, value);
        size += Integer.BYTES;
    }

    public void writeLong(long value) {
        writeInt((int) (value >> Integer.SIZE));
        writeInt((int) value);
    }

    public void writeUtf8(String text) {
        writeBytes(text.getBytes(StandardCharsets.UTF_8));
    }

    /** Overwrites the four bytes at {@code index}, such as a length that was not known when it was written. */
    public void setInt(int index, int value) {
        for (int i = 0; i < Integer.BYTES; i++) {
            bytes[index + i] = (byte) (value >> (Byte.SIZE * (Integer.BYTES - 1 - i)));
        }
    }

    private void reserve(int count) {
        if (count > bytes.length - size) {
            bytes = Arrays.copyOf(bytes, Math.max(Math.addExact(size, count), bytes.length * 2));
        }
    }
}
