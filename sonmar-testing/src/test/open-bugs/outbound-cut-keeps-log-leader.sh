#!/usr/bin/env bash
# A log node that is cut off in one direction keeps its shards, and writes stop on every gateway for as long as the cut lasts.
# The bug depends on timing.
# Needs root, nft and setpriv. The firewall rules exist only in a private network namespace.
if [[ -z ${IN_NAMESPACE:-} ]]; then IN_NAMESPACE=1 exec unshare --net "$0" "$@"; fi
source "$(dirname "$0")/library.bash"
ip link set lo up
node_group=30003
start_cluster
# The group ID lets the firewall tell the sockets of log-3 from those of other nodes.
"$SONMAR" cluster stop-node --data-dir "$cluster_directory" log-3 >/dev/null
setpriv --regid $node_group --clear-groups "$SONMAR" cluster start --data-dir "$cluster_directory" >/dev/null || fail_harness "log-3 did not restart"
run_psql -c "CREATE TABLE orders (id int PRIMARY KEY, quantity int)" || fail_harness "CREATE TABLE failed"
count_led_shards() { run_psql -c "SELECT count(*) FROM sonmar.shards WHERE leader = 'log-3' AND NOT sealing"; }
write_all_shards() { timeout 30 psql -X -At -v VERBOSITY=verbose -c "INSERT INTO orders SELECT g, 1 FROM generate_series(1, 500) g" 2>&1; }
deadline=$((SECONDS + 120))
until (($(count_led_shards) >= 4)); do ((SECONDS < deadline)) || fail_harness "log-3 leads too few shards"; sleep 1; done
[[ $(write_all_shards) == "INSERT 0 500" ]] || fail_harness "the write before the cut failed"

# log-3 can no longer send on connections that it opens. It still answers on those that others open, as behind a stateful firewall.
nft -f - <<RULES || fail_harness "nft failed"
add table inet cut
add chain inet cut output { type filter hook output priority 0; }
add chain inet cut input { type filter hook input priority 0; }
add rule inet cut output meta skgid $node_group meta mark set 1
add rule inet cut input meta mark 1 tcp dport $BASE_PORT-$((BASE_PORT + 49)) drop
RULES
# The control drops the other direction too.
[[ $CONTROL == 1 ]] && nft add rule inet cut input tcp dport "$(sed -n 's/^node.rpc-port=//p' "$cluster_directory/config/log-3.properties")" drop
stop_extra_processes() { nft delete table inet cut; }
start_seconds=$SECONDS
while ((SECONDS - start_seconds < 120)); do
  reply=$(write_all_shards)
  echo "$((SECONDS - start_seconds)) s after the cut: ${reply:0:200}"
  [[ $reply == "INSERT 0 500" ]] && report_pass "writes continue without log-3"
  sleep 1
done
echo "shards that log-3 still leads: $(count_led_shards)"
echo "health of log-3: $(curl -s -m 5 -w ' %{http_code}' "http://127.0.0.1:$(sed -n 's/^node.http-port=//p' "$cluster_directory/config/log-3.properties")/health")"
echo "CREATE TABLE: $(timeout 60 psql -X -At -c "CREATE TABLE other (id int)" 2>&1 | cut -c1-200)"
echo "SELECT afterwards: $(timeout 60 psql -X -At -c "SELECT count(*) FROM orders" 2>&1 | cut -c1-200)"
report_bug "no write succeeded in the 2 minutes after one log node was cut off in one direction"
