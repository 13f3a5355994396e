/** The requests of the {@code ingest} workload and the systems that receive them. */
@NullMarked
package com.sonmar.benchmark.ingest;

import org.jspecify.annotations.NullMarked;
