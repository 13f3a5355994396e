#!/usr/bin/env bash
# One corrupt unacknowledged entry stops all reads indefinitely.
# The bug depends on timing.
# A write reaches only log-1, whose copy is then corrupted. The cluster must serve again once all nodes are back.
source "$(dirname "$0")/library.bash"
start_cluster --workers 1 --set log.cache-size=64KiB --set log.segment-size=4MiB --set log.request-timeout=5s
run_psql -c "CREATE TABLE orders (id int PRIMARY KEY, note bytea)" -c "INSERT INTO orders SELECT -g, NULL FROM generate_series(1, 100) g" || fail_harness "cannot load the table"
deadline=$((SECONDS + 120))
until (($(run_psql -c "SELECT count(*) FROM sonmar.shards WHERE leader = 'log-1' AND NOT sealing") >= 4)); do
  ((SECONDS < deadline)) || fail_harness "log-1 leads too few shards"
  sleep 1
done

python3 - "$work_directory" <<'PYTHON'
import os, sys
notes = [os.urandom(10000) for _ in range(200)]
open(f"{sys.argv[1]}/rows", "w").writelines(f"{index}\t\\\\x{note.hex()}\n" for index, note in enumerate(notes))
open(f"{sys.argv[1]}/markers", "w").writelines(note[5000:5016].hex() + "\n" for note in notes)
PYTHON
# The COPY takes its cut while all nodes run, and gets its rows when only log-1 does.
send_rows() {
  sleep 3
  kill -KILL "$(cat "$cluster_directory/run/log-2.pid")" "$(cat "$cluster_directory/run/log-3.pid")"
  cat "$work_directory/rows"
}
echo "write without a quorum: $(send_rows | psql -X -At -v VERBOSITY=verbose -c "COPY orders FROM STDIN" 2>&1 | head -1 | cut -c1-120)"

[[ $CONTROL == 1 ]] || python3 - "$work_directory/markers" "$cluster_directory/data/log-1/wal" <<'PYTHON' || fail_harness "log-1 has no unacknowledged entry"
import pathlib, sys
markers = [bytes.fromhex(line) for line in open(sys.argv[1])]
for path in pathlib.Path(sys.argv[2]).iterdir():
    content = path.read_bytes()
    offsets = [offset for offset in map(content.find, markers) if offset >= 0]
    if offsets:
        with path.open("r+b") as file:
            file.seek(min(offsets))
            file.write(bytes([content[min(offsets)] ^ 1]))
        print(f"inverted one bit of {path.name}")
        sys.exit(0)
sys.exit(1)
PYTHON

for node in log-2 log-3; do timeout 30 "$SONMAR" cluster start-node --data-dir "$cluster_directory" $node >/dev/null 2>&1 & done
start_seconds=$SECONDS
while ((SECONDS - start_seconds < 130)); do
  reply=$(timeout 60 psql -X -At -v VERBOSITY=verbose -c "SELECT count(*) FROM orders WHERE id < 0" 2>&1)
  [[ $reply == 100 ]] && { wait; report_pass "reads resumed after $((SECONDS - start_seconds)) s"; }
  sleep 1
done
echo "expected 100, got ${reply:0:200}"
grep -hE ' (WARN|ERROR) ' "$cluster_directory/logs/log-1.log" | cut -c25-220 | tail -2
report_bug "no read succeeded for 2 minutes after all log nodes were back"
