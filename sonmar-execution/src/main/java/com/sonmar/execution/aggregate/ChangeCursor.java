package com.sonmar.execution.aggregate;

/** A state of one {@link RetractableTable}, from which its later changes can be read. Tables have random IDs. */
public record ChangeCursor(long tableId, int sequence) {}
