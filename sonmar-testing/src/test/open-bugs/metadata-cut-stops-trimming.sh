#!/usr/bin/env bash
# A log node that reaches no metadata node keeps its shards, and the logs of the healthy nodes are no longer trimmed.
# The bug depends on timing.
# Needs root, nft and setpriv. The firewall rules exist only in a private network namespace.
if [[ -z ${IN_NAMESPACE:-} ]]; then IN_NAMESPACE=1 exec unshare --net "$0" "$@"; fi
source "$(dirname "$0")/library.bash"
ip link set lo up
node_group=30005
start_cluster --workers 1 --set tiering.interval=2s --set tiering.offload-interval=3s --set tiering.expiry-interval=3s --set log.segment-size=1MiB --set log.max-spare-size=2MiB
read_setting() { sed -n "s/^$2=//p" "$cluster_directory/config/$1.properties"; }
# The group ID lets the firewall tell the sockets of log-3 from those of other nodes.
"$SONMAR" cluster stop-node --data-dir "$cluster_directory" log-3 >/dev/null
setpriv --regid $node_group --clear-groups "$SONMAR" cluster start --data-dir "$cluster_directory" >/dev/null || fail_harness "log-3 did not restart"
run_psql -c "CREATE TABLE events (id int, payload text)" || fail_harness "CREATE TABLE failed"
count_led_shards() { run_psql -c "SELECT count(*) FROM sonmar.shards WHERE leader = 'log-3' AND NOT sealing"; }
get_log_megabytes() { du -sm "$cluster_directory/data/log-1" 2>/dev/null | cut -f1; }
deadline=$((SECONDS + 120))
until (($(count_led_shards) >= 4)); do ((SECONDS < deadline)) || fail_harness "log-3 leads too few shards"; sleep 1; done

if [[ $CONTROL != 1 ]]; then
  metadata_ports=$(for node in metadata-1 metadata-2 metadata-3; do port=$(read_setting $node node.rpc-port); echo "$port-$((port + 3))"; done | paste -sd,)
  nft -f - <<RULES || fail_harness "nft failed"
add table inet cut
add chain inet cut output { type filter hook output priority 0; }
add chain inet cut input { type filter hook input priority 0; }
add rule inet cut output meta skgid $node_group meta mark set 1
add rule inet cut input meta mark 1 tcp dport { $metadata_ports } drop
RULES
  stop_extra_processes() { nft delete table inet cut; }
fi
for _ in $(seq 30); do
  head -c 1500000 /dev/urandom | base64 -w 1000 | nl -w1 | timeout 60 psql -X -q -c "COPY events FROM STDIN" || echo "COPY failed"
  sleep 0.5
done
start_seconds=$SECONDS
while ((SECONDS - start_seconds < 100)); do
  (($(get_log_megabytes) < 20)) && report_pass "the log of log-1 was trimmed to $(get_log_megabytes) MB"
  sleep 2
done
echo "shards that log-3 leads: $(count_led_shards); its health: $(curl -s -m 5 -w ' %{http_code}' "http://127.0.0.1:$(read_setting log-3 node.http-port)/health" | tr -d '\n')"
echo "tail_rows: $(run_psql -c "SELECT tail_rows FROM sonmar.tiering")"
grep -h -A1 ' WARN ' "$cluster_directory/logs/tiering-1.log" | tail -2 | cut -c1-250
report_bug "the healthy log-1 still holds $(get_log_megabytes) MB, 100 s after the last write; tiering.offload-interval is 3 s"
