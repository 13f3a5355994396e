package com.sonmar.gateway.http;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import java.io.IOException;
import java.io.InputStream;
import java.util.Locale;
import java.util.Optional;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.input.CloseShieldInputStream;
import org.jspecify.annotations.Nullable;

/** The compression of a request's body. */
enum ContentEncoding {
    IDENTITY,
    GZIP;

    /** Returns the encoding of a {@code Content-Encoding} header, or nothing if it is not supported. */
    static Optional<ContentEncoding> parseHeader(@Nullable String value) {
        return switch (value == null ? "identity" : value.strip().toLowerCase(Locale.ROOT)) {
            case "identity" -> Optional.of(IDENTITY);
            case "gzip", "x-gzip" -> Optional.of(GZIP);

            default -> Optional.empty();
        };
    }

    /** Returns the decoded {@code body}. Nothing is read before its first use, and closing it leaves {@code body} open. */
    InputStream decodeBody(InputStream body) {
        InputStream shieldedBody = CloseShieldInputStream.wrap(body);
        return this == IDENTITY ? shieldedBody : new GzipBody(shieldedBody);
    }

    private static final class GzipBody extends InputStream {
        private final InputStream body;
        private @Nullable InputStream decoder;

        GzipBody(InputStream body) {
            this.body = body;
        }

        @Override
        public int read() throws IOException {
            byte[] single = readNBytes(1);
            return single.length == 0 ? -1 : Byte.toUnsignedInt(single[0]);
        }

        @Override
        public int read(byte[] target, int offset, int length) {
            try {
                if (decoder == null) {
                    decoder = openDecoder();
                }
                return decoder.read(target, offset, length);
            } catch (IOException e) {
                throw new SonmarException(
                        SqlState.INVALID_BINARY_REPRESENTATION,
                        "the body is truncated or invalid for Content-Encoding \"gzip\": " + e,
                        e);
            }
        }

        /** The JDK's gzip decoder would take a damaged or truncated header of a later member for the end. */
        private InputStream openDecoder() throws IOException {
            return GzipCompressorInputStream.builder()
                    .setInputStream(body)
                    .setDecompressConcatenated(true)
                    .get();
        }

        @Override
        public void close() throws IOException {
            if (decoder != null) {
                decoder.close();
            }
        }
    }
}
