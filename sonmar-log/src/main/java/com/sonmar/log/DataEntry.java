package com.sonmar.log;

/** A committed data entry. Nobody changes the payload. */
public record DataEntry(long position, long tableId, long catalogVersion, long rowCount, byte[] payload) {}
