#!/usr/bin/env bash
# A wrong bucket name at a cluster's first start cannot be corrected, even with no table.
# The bug depends on timing.
source "$(dirname "$0")/library.bash"
start_cluster --set object-store.bucket=sonmra
sleep 3
"$SONMAR" cluster stop --data-dir "$cluster_directory" >/dev/null || fail_harness "the cluster did not stop"
bucket=sonmar
[[ $CONTROL == 1 ]] && bucket=sonmra
"$SONMAR" cluster start --data-dir "$cluster_directory" --set "object-store.bucket=$bucket" >"$work_directory/start.log" 2>&1 \
  || report_bug "the empty cluster does not start: $(grep -h -m1 "cannot use" "$cluster_directory/logs/tiering-1.log")"
result=$(timeout 40 psql -X -At -q -c 'CREATE TABLE events (id int) WITH (buckets = 4)' -c 'INSERT INTO events VALUES (1)' -c "CALL sonmar.tier('events')" -c 'SELECT count(*) FROM events' 2>&1)
[[ $result == 1 ]] || report_bug "tiering fails: $result; $(tail -n1 "$cluster_directory/logs/tiering-1.log")"
report_pass 'the cluster uses the corrected bucket'
