#!/usr/bin/env bash
# A tiering node that accepts no connections keeps its tables, and `CALL sonmar.tier` hangs.
# The bug depends on timing.
# Needs root and nft. The firewall rules exist only in a private network namespace.
if [[ -z ${IN_NAMESPACE:-} ]]; then IN_NAMESPACE=1 exec unshare --net "$0" "$@"; fi
source "$(dirname "$0")/library.bash"
ip link set lo up
start_cluster --workers 1 --tiering-nodes 2
run_psql -c "CREATE TABLE orders (id int PRIMARY KEY)" -c "INSERT INTO orders VALUES (1)" -c "CALL sonmar.tier('orders')" || fail_harness "cannot load the table"
holder=$(run_psql -c "SELECT node_name FROM sonmar.tiering WHERE table_name = 'orders'")
[[ $holder == tiering-? ]] || fail_harness "no tiering node holds the table"

# The holder accepts no connections, and its own connections work, as behind a stateful firewall. The control stops it entirely.
if [[ $CONTROL == 1 ]]; then
  process_id=$(<"$cluster_directory/run/$holder.pid")
  stop_extra_processes() { kill -CONT "$process_id"; }
  kill -STOP "$process_id"
else
  nft -f - <<RULES || fail_harness "nft failed"
add table inet cut
add chain inet cut input { type filter hook input priority 0; }
add rule inet cut input tcp dport $(sed -n 's/^node.rpc-port=//p' "$cluster_directory/config/$holder.properties") drop
RULES
fi
run_psql -c "INSERT INTO orders VALUES (2)" || fail_harness "INSERT failed"
start_seconds=$SECONDS
while ((SECONDS - start_seconds < 130)); do
  reply=$(timeout $((131 + start_seconds - SECONDS)) psql -X -At -v VERBOSITY=verbose -c "CALL sonmar.tier('orders')" 2>&1)
  echo "CALL sonmar.tier, $((SECONDS - start_seconds)) s after the fault of $holder: ${reply:-no reply}"
  [[ $reply == CALL ]] && report_pass "the table's procedures run without $holder"
  sleep 1
done
psql -X -c "SELECT table_name, tail_rows, node_name, lag_seconds FROM sonmar.tiering"
report_bug "sonmar.tier did not succeed in the 2 minutes after one of two tiering nodes was cut off in one direction"
