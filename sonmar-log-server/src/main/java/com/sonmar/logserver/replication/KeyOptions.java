package com.sonmar.logserver.replication;

import java.time.Duration;

/**
 * The limits of idempotency keys.
 *
 * @param runHeapBytes the heap that keys fill before they move to disk
 * @param maxHeapBytes a node's heap of keys, fingerprints and entry indexes at which new keys are refused
 */
public record KeyOptions(Duration retention, long runHeapBytes, long maxHeapBytes) {}
