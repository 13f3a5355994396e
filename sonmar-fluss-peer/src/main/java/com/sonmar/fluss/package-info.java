/** Apache Fluss as a peer of the {@code ingest} benchmark. */
@NullMarked
package com.sonmar.fluss;

import org.jspecify.annotations.NullMarked;
