package com.sonmar.log.protocol;

/** The committed positions of a past epoch. Entries that it stored from {@code endPosition} on are void. */
public record SealedEpoch(long number, long startPosition, long endPosition) {}
