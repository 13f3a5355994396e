# Sourced by each script. Status 0 means that the promise held, 1 that the bug showed, and 2 that the script failed.
# CONTROL=1 leaves the trigger out. OpenBugTest sets BASE_PORT and the variables of the launcher.
set -uo pipefail
SONMAR=$(dirname "${BASH_SOURCE[0]}")/launcher
CONTROL=${CONTROL:-0}
work_directory=$(mktemp -d)
cluster_directory=$work_directory/cluster
http_url=http://127.0.0.1:$((BASE_PORT + 1))
export PGHOST=127.0.0.1 PGPORT=$BASE_PORT PGUSER=sonmar PGDATABASE=sonmar no_proxy='*'

# A script redefines it to undo its fault.
stop_extra_processes() { :; }

clean_up() {
  stop_extra_processes
  "$SONMAR" cluster stop --data-dir "$cluster_directory" >/dev/null 2>&1
  rm -rf "$work_directory"
}
trap clean_up EXIT

start_cluster() {
  "$SONMAR" cluster start --data-dir "$cluster_directory" --base-port "$BASE_PORT" --heap "${HEAP:-5GiB}" "$@" \
    >"$work_directory/start.log" 2>&1 || fail_harness "the cluster did not start: $(<"$work_directory/start.log")"
}

run_psql() { psql -X -At -q -v ON_ERROR_STOP=1 "$@"; }
report_bug() { echo "BUG: $*"; exit 1; }
report_pass() { echo "PASS: $*"; exit 0; }
fail_harness() { echo "HARNESS: $*"; exit 2; }
