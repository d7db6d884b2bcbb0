#!/usr/bin/env bash
# Copies the keys of a running revstore into an etcd snapshot whose revisions are all above revstore's.
# Needs etcd, etcdctl and etcdutl. Stop every writer first; see docs/migration.md.
set -euo pipefail

if (($# < 2)) || [[ $1 == -* ]]; then
  echo "usage: $0 OUTPUT_FILE --endpoints REVSTORE [--cacert FILE --cert FILE --key FILE]" >&2
  exit 2
fi
if [[ -e $1 ]]; then
  echo "$1 exists; name a new output file" >&2
  exit 1
fi
readonly output_file=$1 revstore_flags=("${@:2}") marker_key=/revstore-export-marker
# These variables would also apply to the temporary etcd.
unset "${!ETCD_@}" "${!ETCDCTL_@}"

# The temporary etcd listens on private Unix sockets, so it cannot be confused with any other server.
socket_directory=$(mktemp -d /tmp/revstore-export.XXXXXX)
work_directory=$(mktemp -d "$output_file.XXXXXX")
readonly client_url=unix://$socket_directory/client peer_url=unix://$socket_directory/peer
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$socket_directory" "$work_directory"' EXIT

call_revstore() { etcdctl "${revstore_flags[@]}" "$@"; }
call_etcd() { etcdctl --endpoints "$client_url" --dial-timeout 1m --command-timeout 10m "$@"; }

# Starts etcd on the data directory named $1.
start_etcd() {
  etcd --data-dir "$work_directory/$1" --listen-client-urls "$client_url" --advertise-client-urls "$client_url" \
    --listen-peer-urls "$peer_url" --quota-backend-bytes -1 --unsafe-no-fsync --log-level fatal &
  etcd_pid=$!
  call_etcd get "$marker_key"
}

# Waits until etcd's copy of the marker has the value $1, and fails if the mirror has exited.
wait_for_marker() {
  while true; do
    kill -0 "$mirror_pid" 2>/dev/null
    value=$(call_etcd get "$marker_key" --print-value-only)
    [[ $value != "$1" ]] || return 0
    sleep 0.2
  done
}

revision=$(call_revstore put "$marker_key" copied -w fields | awk '$1 == "\"Revision\"" { print $3 }')
start_etcd empty
call_etcd snapshot save "$work_directory/empty.db" >/dev/null
kill "$etcd_pid"
wait "$etcd_pid" || true
# The added billion covers the revisions of the leases that expire until revstore is stopped.
etcdutl snapshot restore "$work_directory/empty.db" --data-dir "$work_directory/copy" \
  --bump-revision $((${revision:?} + 1000000000)) --mark-compacted
start_etcd copy

etcdctl "${revstore_flags[@]}" make-mirror "$client_url" &
mirror_pid=$!
# The mirror passes on the deletion only after it has copied every key.
wait_for_marker copied
call_revstore del "$marker_key" >/dev/null
wait_for_marker ""
kill "$mirror_pid"
wait "$mirror_pid" || true

# The copies have no leases, so these keys would never expire.
call_etcd del /registry/events/ --prefix >/dev/null
call_etcd del /registry/masterleases/ --prefix >/dev/null
call_etcd del /registry/peerserverleases/ --prefix >/dev/null
call_etcd snapshot save "$output_file"
