package com.sonmar.union;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.hash.Hashing;
import com.sonmar.common.codec.Checksums;
import com.sonmar.common.codec.Varints;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.CatalogObject.SavedCut;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;

/**
 * What a query reads: the schemas and snapshots of one catalog version, and the log beyond them up to a position.
 *
 * @param positions the exclusive end of each shard, which fixes the end offset of every bucket
 * @param timestampMicros the value of {@code now()}
 */
public record Cut(long catalogVersion, List<Long> positions, long timestampMicros) {
    private static final String TOKEN_PREFIX = "c1_";
    private static final int MAX_QUOTED_LENGTH = 64;

    public static Cut of(SavedCut saved) {
        return new Cut(saved.catalogVersion(), saved.positions(), saved.timestampMicros());
    }

    /** Returns whether {@code text} has the prefix of a token, which the name of a saved cut must not have. */
    public static boolean hasTokenPrefix(String text) {
        return text.startsWith(TOKEN_PREFIX);
    }

    /** Returns what follows {@link #toToken} in the tokens that the cluster whose log has {@code logId} issues. */
    public static String createClusterSuffix(String logId) {
        return "."
                + Hashing.sha256()
                        .hashString(logId, StandardCharsets.UTF_8)
                        .toString()
                        .substring(0, 8);
    }

    /** Returns the token's {@link #createClusterSuffix suffix}, or an empty string if it names no cluster. */
    public static String getClusterSuffix(String token) {
        int index = token.indexOf('.');
        return index < 0 ? "" : token.substring(index);
    }

    /** Parses what {@link #toToken} returned, and ignores a cluster's suffix. Anything else is SQLSTATE 22023. */
    public static Cut parseToken(String token) {
        try {
            checkArgument(token.startsWith(TOKEN_PREFIX));
            byte[] bytes = Base64.getUrlDecoder()
                    .decode(token.substring(
                            TOKEN_PREFIX.length(),
                            token.length() - getClusterSuffix(token).length()));
            int length = bytes.length - Integer.BYTES;
            checkArgument(
                    length > 0 && ByteBuffer.wrap(bytes).getInt(length) == Checksums.computeCrc32c(bytes, 0, length));
            ByteBuffer buffer = ByteBuffer.wrap(bytes, 0, length);
            long catalogVersion = readVarint(buffer);
            long timestampMicros = readVarint(buffer);
            List<Long> positions = new ArrayList<>();
            while (buffer.hasRemaining()) {
                positions.add(readVarint(buffer));
            }
            return new Cut(catalogVersion, List.copyOf(positions), timestampMicros);
        } catch (IllegalArgumentException e) {
            throw SqlState.INVALID_PARAMETER_VALUE.toException(
                    "malformed cut token \"%." + MAX_QUOTED_LENGTH + "s\"", token);
        }
    }

    /** Returns the format version, then in URL-safe Base64 the fields as unsigned LEB128 and their CRC-32C. */
    public String toToken() {
        ByteBuffer buffer = ByteBuffer.allocate(Varints.MAX_BYTES * (positions.size() + 2) + Integer.BYTES);
        Varints.writeUnsigned(buffer, catalogVersion);
        Varints.writeUnsigned(buffer, timestampMicros);
        for (long position : positions) {
            Varints.writeUnsigned(buffer, position);
        }
        buffer.putInt(Checksums.computeCrc32c(buffer.array(), 0, buffer.position()));
        return TOKEN_PREFIX
                + Base64.getUrlEncoder()
                        .withoutPadding()
                        .encodeToString(Arrays.copyOf(buffer.array(), buffer.position()));
    }

    private static long readVarint(ByteBuffer buffer) {
        long value = Varints.readUnsigned(buffer);
        checkArgument(value >= 0);
        return value;
    }
}
