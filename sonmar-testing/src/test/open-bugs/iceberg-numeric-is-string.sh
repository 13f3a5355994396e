#!/usr/bin/env bash
# Iceberg readers get the `numeric` columns of `CREATE TABLE AS` as strings.
# A numeric column must be an Iceberg decimal, or its creation must be refused. Needs jq.
source "$(dirname "$0")/library.bash"
start_cluster --workers 1
run_psql -c "CREATE TABLE sales (channel int, amount numeric(10,2))" -c "INSERT INTO sales VALUES (1, 9), (2, 10)" || fail_harness "cannot load the table"
[[ $CONTROL == 1 ]] && total="sum(amount)::numeric(20,2)" || total="sum(amount)"
run_psql -c "CREATE TABLE totals AS SELECT channel, $total AS total FROM sales GROUP BY channel" || report_pass "the column was refused"
run_psql -c "CALL sonmar.tier('totals')" || fail_harness "sonmar.tier failed"
iceberg_type=$(curl -sf "$http_url/iceberg/v1/namespaces/public/tables/totals" | jq -r '.metadata.schemas[-1].fields[] | select(.name == "total") | .type') ||
  fail_harness "cannot load the table from the Iceberg catalog"
echo "SQL type: $(run_psql -c "SELECT pg_typeof(total) FROM totals LIMIT 1"); Iceberg type: $iceberg_type"
[[ $iceberg_type == decimal* ]] || report_bug "Iceberg readers get a numeric column as $iceberg_type"
report_pass "the column is a decimal"
