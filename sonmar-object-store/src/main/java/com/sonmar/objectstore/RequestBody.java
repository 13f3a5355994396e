package com.sonmar.objectstore;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.HashCode;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.io.ByteStreams;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Base64;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/** Copies a request's payload, decoding {@code aws-chunked} framing and verifying its length and checksums. */
final class RequestBody {
    private static final String CONTENT_MD5 = "content-md5";
    private static final String CONTENT_SHA256 = "x-amz-content-sha256";
    private static final String CHECKSUM_PREFIX = "x-amz-checksum-";
    private static final Set<String> NON_VALUE_HEADERS =
            Set.of("x-amz-checksum-algorithm", "x-amz-checksum-mode", "x-amz-checksum-type");
    private static final Pattern SHA256_HEX = Pattern.compile("[0-9a-f]{64}");
    private static final int MAX_LINE_BYTES = 4096;
    private static final int BUFFER_BYTES = 64 * 1024;

    private final InputStream input;
    private final OutputStream output;
    private final byte[] buffer = new byte[BUFFER_BYTES];
    private final Map<String, Hasher> hashers = new HashMap<>();
    private final Map<String, String> expectedChecksums = new HashMap<>();

    private RequestBody(S3Request request, OutputStream output) {
        this.input = new BufferedInputStream(request.body());
        this.output = output;
        for (String header : request.headers().keySet()) {
            String name = header.toLowerCase(Locale.ROOT);
            String value = request.getHeader(header);
            // In CompleteMultipartUpload these headers describe the object, not the payload.
            boolean isChecksum = name.startsWith(CHECKSUM_PREFIX)
                    && !NON_VALUE_HEADERS.contains(name)
                    && !(request.method().equals("POST") && request.parameters().containsKey("uploadId"));
            if (isChecksum
                    || name.equals(CONTENT_MD5)
                    || (name.equals(CONTENT_SHA256) && SHA256_HEX.matcher(value).matches())) {
                expectedChecksums.put(name, value);
            } else if (name.equals("x-amz-trailer")) {
                expectedChecksums.put(value.toLowerCase(Locale.ROOT), "missing");
            }
        }
        hashers.put(CONTENT_MD5, getHashFunction(CONTENT_MD5).newHasher());
        expectedChecksums
                .keySet()
                .forEach(name -> hashers.put(name, getHashFunction(name).newHasher()));
    }

    /** Writes the payload to {@code output} and returns its MD5 digest in hexadecimal. */
    static String copyPayload(S3Request request, OutputStream output) throws IOException {
        RequestBody body = new RequestBody(request, output);
        boolean chunked = request.getHeader(CONTENT_SHA256).startsWith("STREAMING-");
        long length = chunked ? body.copyChunks() : body.copyBytes(body.input);
        String expectedLength = request.getHeader(chunked ? "x-amz-decoded-content-length" : "Content-Length");
        if (!expectedLength.isEmpty() && !expectedLength.equals(Long.toString(length))) {
            throw S3Error.INCOMPLETE_BODY.toException("the payload has %d bytes; expected %s", length, expectedLength);
        }
        return body.verifyChecksums();
    }

    @SuppressWarnings("deprecation") // S3 specifies MD5 and SHA-1.
    private static HashFunction getHashFunction(String header) {
        return switch (header) {
            case CONTENT_MD5 -> Hashing.md5();
            case CHECKSUM_PREFIX + "crc32" -> Hashing.crc32();
            case CHECKSUM_PREFIX + "crc32c" -> Hashing.crc32c();
            case CHECKSUM_PREFIX + "sha1" -> Hashing.sha1();
            case CHECKSUM_PREFIX + "sha256", CONTENT_SHA256 -> Hashing.sha256();
            default -> throw S3Error.NOT_IMPLEMENTED.toException("checksum %s is not supported", header);
        };
    }

    private long copyChunks() throws IOException {
        long length = 0;
        for (long size = readChunkSize(); size > 0; size = readChunkSize()) {
            if (copyBytes(ByteStreams.limit(input, size)) != size || !readLine().isEmpty()) {
                throw S3Error.INCOMPLETE_BODY.toException(
                        "the chunk at offset %d does not have %d bytes", length, size);
            }
            length += size;
        }
        for (String trailer = readLine(); !trailer.isEmpty(); trailer = readLine()) {
            String[] pair = trailer.split(":", 2);
            expectedChecksums.replace(pair[0].toLowerCase(Locale.ROOT), pair[pair.length - 1].strip());
        }
        return length;
    }

    private long readChunkSize() throws IOException {
        String line = readLine();
        Long size = Longs.tryParse(line.split(";", 2)[0], 16);
        if (size == null || size < 0) {
            throw S3Error.INCOMPLETE_BODY.toException("invalid chunk header \"%s\"", line);
        }
        return size;
    }

    private String readLine() throws IOException {
        StringBuilder line = new StringBuilder();
        for (int next = input.read(); next != '\n'; next = input.read()) {
            if (next < 0 || line.length() == MAX_LINE_BYTES) {
                throw S3Error.INCOMPLETE_BODY.toException("unterminated line in the aws-chunked body");
            }
            line.append((char) next);
        }
        return line.toString().strip();
    }

    private long copyBytes(InputStream source) throws IOException {
        long length = 0;
        for (int count = source.readNBytes(buffer, 0, BUFFER_BYTES);
                count > 0;
                count = source.readNBytes(buffer, 0, BUFFER_BYTES)) {
            for (Hasher hasher : hashers.values()) {
                hasher.putBytes(buffer, 0, count);
            }
            output.write(buffer, 0, count);
            length += count;
        }
        return length;
    }

    private String verifyChecksums() {
        Map<String, HashCode> hashes = new HashMap<>();
        hashers.forEach((name, hasher) -> hashes.put(name, hasher.hash()));
        expectedChecksums.forEach((name, expected) -> {
            HashCode hash = requireNonNull(hashes.get(name));
            byte[] bytes = hash.bits() == Integer.SIZE ? Ints.toByteArray(hash.asInt()) : hash.asBytes();
            String actual = name.equals(CONTENT_SHA256)
                    ? hash.toString()
                    : Base64.getEncoder().encodeToString(bytes);
            if (!actual.equals(expected)) {
                throw S3Error.BAD_DIGEST.toException("%s is %s, but the payload's is %s", name, expected, actual);
            }
        });
        return requireNonNull(hashes.get(CONTENT_MD5)).toString();
    }
}
