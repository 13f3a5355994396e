#!/usr/bin/env bash
# Three panels that the documents call incremental are computed again.
# Panels that the documents call incremental must be answered by refreshing a view.
# CONTROL=1 uses an equivalent spelling or a neighboring aggregate, and removes no rows.
source "$(dirname "$0")/library.bash"

start_cluster
run_psql <<'SQL' || fail_harness "the load failed"
CREATE TABLE events (t timestamptz NOT NULL, flags int) WITH (time_column = 't', buckets = 4);
INSERT INTO events SELECT now() - g * interval '1 minute', g % 64 FROM generate_series(0, 57600) g;
CALL sonmar.tier('events');
SQL

failure_count=0
explain_panel() { run_psql -c "EXPLAIN ANALYZE $1" | grep -o 'Cache: [^.]*'; }
check_refresh() {
  local cache_lines
  cache_lines=$(explain_panel "$2")
  echo "$1: $(paste -sd ';' <<<"$cache_lines")"
  grep -qv 'a view was refreshed' <<<"$cache_lines" && failure_count=$((failure_count + 1))
}
repeat_panel() { for _ in 1 2 3; do run_psql -c "$1" >/dev/null || fail_harness "the panel failed: $1"; sleep 0.3; done; }

bit_panel="SELECT bit_or(flags) FROM events WHERE t > now() - interval '1 day'"
bound_panel="WITH bounds AS (SELECT now() - interval '1 day' AS start) SELECT count(*) FROM events, bounds WHERE t > start"
if [[ $CONTROL == 1 ]]; then
  bit_panel=${bit_panel/bit_or/max}
  bound_panel="SELECT count(*) FROM events WHERE t > now() - interval '1 day'"
fi
repeat_panel "$bit_panel"
check_refresh "V2, $bit_panel" "$bit_panel"
repeat_panel "$bound_panel"
check_refresh "V3, $bound_panel" "$bound_panel"

idle_panel="SELECT sum(flags) FROM events WHERE t > now() - interval '5 days'"
repeat_panel "$idle_panel"
explain_panel "$idle_panel" | grep -q 'a view was refreshed' || fail_harness "the five-day panel has no view"
if [[ $CONTROL != 1 ]]; then
  run_psql -c "ALTER TABLE events SET (retention = '30 days')" -c "CALL sonmar.expire('events')" || fail_harness "sonmar.expire failed"
fi
sleep 45
check_refresh "V6, a five-day panel, 45 s after retention removed rows older than 30 days" "$idle_panel"

((failure_count == 0)) || report_bug "$failure_count of 3 panels were not incremental"
report_pass "all 3 panels were refreshed from views"
