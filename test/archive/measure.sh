#!/usr/bin/env bash
# Usage: test/archive/measure.sh PROGRAM_DIRECTORY WORKLOAD SECONDS [FLAGS OF revbench run]
# Runs a workload on five local members with an archiver, and restores the archive. ARCHIVE=0 leaves the archiver out.
# Sizes and ages cover the second half of the run. It uses 16 ports from BASE_PORT on, and $TMPDIR.
set -euo pipefail
export PATH=$1:$PATH
workload=$2 duration_seconds=$3 base_port=${BASE_PORT:-24000}
directory=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null; wait; rm -rf "$directory"' EXIT
endpoints=$(seq -s , -f '127.0.0.1:%.0f' "$base_port" 3 $((base_port + 12)))
metrics_address=127.0.0.1:$((base_port + 15))

revstore dev --base-port "$base_port" --data-dir "$directory/cluster" >/dev/null 2>&1 &
until revctl --endpoints "$endpoints" status >/dev/null 2>&1; do sleep 0.2; done
run_workload() { revbench run "$workload" --endpoints "$endpoints" --duration "${duration_seconds}s" "${@:4}" 2>&1 | tail -n 6; }
if [[ ${ARCHIVE:-1} == 0 ]]; then
  run_workload "$@"
  exit
fi

go run filippo.io/age/cmd/age-keygen -o "$directory/key" 2>/dev/null
revctl --endpoints "$endpoints" archive run --to "$directory/archive" --metrics-address "$metrics_address" \
  --encrypt-to "$(grep -o 'age1.*' "$directory/key")" 2>"$directory/log" &
archiver_id=$!
read_metrics() { curl -s "http://$1/metrics" | awk -v pattern="^($2)$" '$1 ~ pattern { printf " %.3f", $2 }'; }
# Each line has the time, a member's storage, the time of the newest point, and the uploaded bytes.
while sleep 0.1; do
  echo "$(date +%s.%N)$(read_metrics "127.0.0.1:$((base_port + 2))" etcd_mvcc_db_total_size_in_bytes)$(
    read_metrics "$metrics_address" 'revstore_archive_(point_timestamp_seconds|uploaded_bytes_total)')"
done >"$directory/samples" &
run_workload "$@"
awk -v end="$(date +%s)" -v duration="$duration_seconds" '
  NF == 4 && $1 > end - duration / 2 - 3 && $1 < end - 3 {
    if (!start) { start = $1; stored = $2; uploaded = $4 }
    if ($1 - $3 > age) age = $1 - $3
    seconds = $1 - start; stored_growth = $2 - stored; uploaded_growth = $4 - uploaded
  }
  END { printf "max age %.2f s; storage %.2f MB/s; uploads %.2f MB/s\n", age, stored_growth / seconds / 1e6, uploaded_growth / seconds / 1e6 }
' "$directory/samples"
echo "archiver $(grep VmHWM "/proc/$archiver_id/status")"
revctl archive status "$directory/archive"
grep WARN "$directory/log" | tail -n 2 || true
kill "$archiver_id"
TIMEFORMAT='restore %R s'
time revctl snapshot restore --archive "$directory/archive" --identity "$directory/key" --data-dir "$directory/restored" 2>&1 | grep -E '^(Restored|Error)'
