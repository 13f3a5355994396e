#!/usr/bin/env bash
# With one log disk full, stopping another log node stops all reads.
# The bug depends on timing.
# Needs root. The small file system exists only in a private mount namespace.
if [[ -z ${IN_NAMESPACE:-} ]]; then IN_NAMESPACE=1 exec unshare --mount "$0" "$@"; fi
source "$(dirname "$0")/library.bash"
start_cluster --workers 1 --set log.segment-size=1MiB --set log.min-free-size=8MiB
data_directory=$cluster_directory/data/log-3
stop_extra_processes() { "$SONMAR" cluster stop --data-dir "$cluster_directory" >/dev/null 2>&1; umount "$data_directory" 2>/dev/null; }
"$SONMAR" cluster stop-node --data-dir "$cluster_directory" log-3 >/dev/null
mount -t tmpfs -o size=32m tmpfs "$data_directory" || fail_harness "mount failed"
"$SONMAR" cluster start --data-dir "$cluster_directory" >/dev/null || fail_harness "log-3 did not restart"
run_psql -c "CREATE TABLE orders (id int PRIMARY KEY, note text)" || fail_harness "CREATE TABLE failed"

# Another file fills the disk of log-3. Writes continue on the other two nodes, so log-3 falls behind.
[[ $CONTROL == 1 ]] || dd if=/dev/zero of="$data_directory/other-file" bs=64k 2>/dev/null
sleep 5
head -c 6000000 /dev/urandom | base64 -w 1000 | nl -w1 | run_psql -c "COPY orders FROM STDIN" || fail_harness "COPY failed"
[[ $(run_psql -c "SELECT count(*) FROM orders") == 8000 ]] || fail_harness "the read with one full disk failed"

"$SONMAR" cluster stop-node --data-dir "$cluster_directory" log-1 >/dev/null
start_seconds=$SECONDS
while ((SECONDS - start_seconds < 120)); do
  reply=$(timeout 60 psql -X -At -v VERBOSITY=verbose -c "SELECT count(*) FROM orders" 2>&1)
  echo "$((SECONDS - start_seconds)) s after the stop of log-1: expected 8000, got ${reply:0:160}"
  [[ $reply == 8000 ]] && report_pass "reads continue"
  sleep 1
done
report_bug "no read succeeded for 2 minutes, although log-2 has every entry"
