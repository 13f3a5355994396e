#!/usr/bin/env bash
# With one metadata disk full, the cluster does not start again after a kill of all nodes.
# The bug depends on timing.
# Needs root and a loop device. The small file system exists only in a private mount namespace.
if [[ -z ${IN_NAMESPACE:-} ]]; then IN_NAMESPACE=1 exec unshare --mount "$0" "$@"; fi
source "$(dirname "$0")/library.bash"
METADATA_NODES=(metadata-1 metadata-2 metadata-3)
start_cluster --workers 1
data_directory=$cluster_directory/data/metadata-1
stop_extra_processes() { "$SONMAR" cluster stop --data-dir "$cluster_directory" >/dev/null 2>&1; wait; umount "$data_directory" 2>/dev/null; }
"$SONMAR" cluster stop-node --data-dir "$cluster_directory" metadata-1 >/dev/null
# Not a tmpfs: when that is full, even a mapped read of a sparse file fails.
truncate -s 64M "$work_directory/disk" && mkfs.ext4 -q -b 4096 -m 0 -d "$data_directory" "$work_directory/disk" &&
  mount -o loop "$work_directory/disk" "$data_directory" || fail_harness "mount failed"
"$SONMAR" cluster start --data-dir "$cluster_directory" >/dev/null || fail_harness "metadata-1 did not restart"
run_psql -c "CREATE TABLE orders (id int PRIMARY KEY)" -c "INSERT INTO orders VALUES (1)" || fail_harness "cannot load the table"
sleep 3

# Another file fills the disk of metadata-1, and all nodes are killed. The control has the same kill and no full disk.
[[ $CONTROL == 1 ]] || dd if=/dev/zero of="$data_directory/other-file" bs=64k 2>/dev/null
mapfile -t process_ids < <(for file in "$cluster_directory"/run/*.pid; do echo "$(<"$file")"; done)
kill -KILL "${process_ids[@]}"
sleep 2
for file in "$cluster_directory"/config/*.properties; do
  timeout 130 "$SONMAR" cluster start-node --data-dir "$cluster_directory" "$(basename "$file" .properties)" >/dev/null 2>&1 &
done
start_seconds=$SECONDS
while ((SECONDS - start_seconds < 130)); do
  reply=$(PGCONNECT_TIMEOUT=5 timeout 30 psql -X -At -c "SELECT count(*) FROM orders" 2>&1)
  [[ $reply == 1 ]] && report_pass "service resumed after $((SECONDS - start_seconds)) s"
  sleep 2
done
echo "expected 1, got ${reply:0:120}"
for node in "${METADATA_NODES[@]}"; do echo "$node: $(grep -E 'WARN MetadataServer|cannot start' "$cluster_directory/logs/$node.log" | tail -1 | cut -c25-420)"; done
report_bug "two healthy metadata nodes formed no quorum in 2 minutes, because the third has a full disk"
