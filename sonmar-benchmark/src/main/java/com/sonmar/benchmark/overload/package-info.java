/** The loads that {@code bench overload} adds to the dashboards. */
@NullMarked
package com.sonmar.benchmark.overload;

import org.jspecify.annotations.NullMarked;
