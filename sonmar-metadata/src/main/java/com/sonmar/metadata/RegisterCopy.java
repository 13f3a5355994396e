package com.sonmar.metadata;

/**
 * One version of a register of the {@link RegisterStore}, as the log and the object store keep it for a restore.
 *
 * @param value encoded by {@code MessageCodec}
 */
public record RegisterCopy(String name, int version, byte[] value) {
    public static RegisterCopy selectNewer(RegisterCopy first, RegisterCopy second) {
        return first.version >= second.version ? first : second;
    }
}
