package com.sonmar.archive;

import com.sonmar.common.error.SqlState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.zip.CRC32;
import org.roaringbitmap.RoaringBitmap;

/**
 * Iceberg's {@code deletion-vector-v1} blob: a big-endian length, a magic number, a portable 64-bit Roaring bitmap and
 * a big-endian CRC-32. Files have fewer than 2^31 rows, so the bitmap has one 32-bit part, with key 0.
 */
final class DeletionVectorCodec {
    private static final byte[] HEADER = HexFormat.of().parseHex("d1d33964" + "0100000000000000" + "00000000");

    private DeletionVectorCodec() {}

    static byte[] encode(RoaringBitmap rows) {
        ByteBuffer bitmap = ByteBuffer.allocate(rows.serializedSizeInBytes());
        rows.serialize(bitmap);
        int length = HEADER.length + bitmap.capacity();
        ByteBuffer blob = ByteBuffer.allocate(length + 2 * Integer.BYTES)
                .putInt(length)
                .put(HEADER)
                .put(bitmap.array());
        return blob.putInt(computeChecksum(blob.array())).array();
    }

    static RoaringBitmap decode(DeletionVector location, byte[] blob) {
        ByteBuffer buffer = ByteBuffer.wrap(blob);
        int bitmapStart = Integer.BYTES + HEADER.length;
        if (buffer.getInt(0) != blob.length - 2 * Integer.BYTES
                || !Arrays.equals(blob, Integer.BYTES, bitmapStart, HEADER, 0, HEADER.length)
                || buffer.getInt(blob.length - Integer.BYTES) != computeChecksum(blob)) {
            throw SqlState.DATA_CORRUPTED.toException(
                    "the deletion vector at offset %d of %s has a wrong header or checksum",
                    location.offset(), location.path());
        }
        RoaringBitmap rows = new RoaringBitmap();
        try {
            rows.deserialize(buffer.position(bitmapStart));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return rows;
    }

    private static int computeChecksum(byte[] blob) {
        CRC32 checksum = new CRC32();
        checksum.update(blob, Integer.BYTES, blob.length - 2 * Integer.BYTES);
        return (int) checksum.getValue();
    }
}
