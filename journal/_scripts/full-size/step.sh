#!/usr/bin/env bash
# Runs one step of a run on one of its machines. A step does nothing on a machine that has no part in it.
#
# Usage: step.sh MACHINE_INDEX WORK_DIRECTORY RESULT_DIRECTORY STEP [ARGUMENT...]
# The script's directory holds the output of build.sh and create_layout.py, and cluster.tar.gz from `sharevault init`.
# "at OFFSET STEP..." runs a step in the background, OFFSET seconds after the start of the load, or at once with "now".
set -uo pipefail
here=$(dirname "$(realpath "$0")") index=$1 work=$2 results=$3
shift 3
export MACHINES_FILE=$here/machines.txt VAULT_CACERT=$work/cluster/ca.pem SHAREVAULT_DIR=$work/cluster PROFILE_DIRECTORY=$work/profiles
read -r _ host role _ site _ client_index gateway_port < <(awk -v i="$index" '$1 == i' "$MACHINES_FILE")
client_count=$(grep -c ' client ' "$MACHINES_FILE") secret_count=${SECRET_COUNT:-40000000} max_seconds=4000
read -r operator_index operator_host < <(awk '$3 == "operator" {print $1, $2}' "$MACHINES_FILE")
binary=$here/sharevault bundle=$work/cluster/bundles/$host
mkdir -p "$work"/{logs,public,profiles} "$results"
cd "$work" || exit
ulimit -n "$(ulimit -Hn)"

log_event() { echo "$(date +%s.%2N) $*" >>logs/events; }
# run_timed NAME COMMAND... logs the command's start, end and exit code, and keeps its process ID in NAME.pid.
run_timed() {
	local name=$1 code
	shift
	log_event "start $name"
	"$@" >>"logs/$name" 2>&1 <&0 &
	echo $! >"$name.pid"
	wait $!
	code=$?
	rm -f "$name.pid"
	log_event "end $name $code"
	return $code
}
start_helper() { timeout "$max_seconds" "${@:2}" >>"logs/$1" 2>>logs/helpers </dev/null & echo $! >>helpers.pids; }
run_bundle() { "$here/run-bundle" "$binary" "$bundle" "$@"; }
list_processes() { find "$bundle/config" -regextype egrep -regex ".*/($1)\.toml" -printf '%f\n' | sed 's/\.toml$//'; }
download_file() { curl -sSf --retry 3 "http://$1:$((6000 + $2))/$3"; }
run_library_bench() { run_timed "$1" "$binary" bench --config loader/loader.toml --secrets "$secret_count" --range-order --map cluster/cluster.json "${@:2}"; }
# stop_process PID spares a process that has reused the ID.
stop_process() { [ "$(readlink "/proc/$1/cwd")" = "$PWD" ] && kill -TERM "$1"; }
is_role() { [ "$role" = "$1" ]; }

start_servers() {
	tar -xzf "$here/cluster.tar.gz"
	start_helper machine.jsonl python3 "$here/sampler.py" /dev/stdout "${TUNNEL_PROGRAM:-none}"
	# The file server has measurements and the load's token, and runs nothing.
	is_role storage || is_role collector || start_helper files python3 -m http.server -d public $((6000 + index))
	! is_role storage || start_helper echo python3 "$here/probes.py" serve_echo "$index"
	mapfile -t names < <(list_processes '(node|map)-.*')
	((${#names[@]} == 0)) || run_bundle start "${names[@]}"
}

bootstrap_cluster() {
	is_role operator || return 0
	run_timed bootstrap "$binary" bootstrap && "$binary" token create load --allow 'read+write:*' >public/token
	"$binary" backup-key backup.key | tee backup.pub >public/backup.pub
	cat logs/bootstrap
}

# Starts the gateways, collectors and monitor. The network's delays must be set by now, because gateways measure their round trips.
start_services() {
	if is_role client; then
		run_bundle start
		date +%s >public/delayed-since
		start_helper echo python3 "$here/probes.py" send_echoes public/echo "${ECHO_RATE:-100}" "$max_seconds"
		"$binary" certificate issue "loader-$client_index" --allow 'read+write:*' --output-directory loader >/dev/null
		mv "loader/loader-$client_index.toml" loader/loader.toml
		for name in token backup.pub; do download_file "$operator_host" "$operator_index" $name >$name; done
	elif is_role collector; then
		run_bundle start
	elif is_role operator; then
		run_bundle start
		start_helper status.jsonl python3 "$here/probes.py" poll_status cluster/monitoring-token "$max_seconds"
		start_helper watch.jsonl "$binary" bench watch --duration "${max_seconds}s"
	fi
}

# set_preload_end UNIX_TIME may be repeated during the preload.
set_preload_end() { echo "$1" >preload-end; }

# preload_secrets CONCURRENCY [SHARD] resumes the shard, by default this machine's. A preload has no rate, so
# after each stage the concurrency is set to that with which the rest would end at the time of set_preload_end.
preload_secrets() {
	is_role client || return 0
	local concurrency=$1 shard=${2:-$client_index} total_count=$secret_count secret_count previous=0 fortieths started_at
	log_event "start preload"
	for fortieths in 1 3 6 10 15 20 25 30 34 37 40; do
		secret_count=$((total_count * fortieths / 40)) started_at=$(date +%s.%N)
		log_event "stage $fortieths concurrency $concurrency"
		for _ in 1 2 3; do
			run_library_bench "preload-$shard" --shard "$shard/$client_count" --duration 0 --concurrency "$concurrency" && break
		done
		run_timed ship "$binary" log ship --config loader/loader.toml
		concurrency=$(awk -v c="$concurrency" -v finished=$((fortieths - previous)) -v rest=$((40 - fortieths)) -v start="$started_at" \
			-v now="$(date +%s.%N)" -v end="$(cat preload-end)" \
			'BEGIN {c *= (now - start) / finished * rest / (end - now > 10 ? end - now : 10); print int(c < 8 ? 8 : c > 512 ? 512 : c)}')
		previous=$fortieths
	done
	log_event "end preload 0"
}

# export_backup NAME [PREVIOUS_NAME] writes one shard on each client, and the rest of a power of two on the operator's machine.
export_backup() {
	local shard shards=() shard_count=1 config=loader/loader.toml
	while ((shard_count < client_count)); do ((shard_count *= 2)); done
	! is_role client || shards=($((client_index + 1)))
	! is_role operator || { mapfile -t shards < <(seq $((client_count + 1)) $shard_count) && config=cluster/client.toml; }
	for shard in "${shards[@]}"; do
		run_timed "export-$1-$shard" "$binary" export "backups/$1-$shard/" --config $config --recipients-file backup.pub --json \
			--concurrency "${EXPORT_CONCURRENCY:-128}" --shard "$shard/$shard_count" ${2:+--since "backups/$2-$shard/"} &
	done
	wait
	((${#shards[@]} == 0)) || run_timed ship "$binary" log ship --config $config
}

# start_load UNIX_TIME RATE DURATION [FLAG...]; the time is a multiple of 5, like the periods of the histograms.
start_load() {
	echo "$1" >load-start
	is_role client || return 0
	VAULT_TOKEN=$(cat token) run_timed load "$binary" bench --address "https://$host:$gateway_port" --secrets "$secret_count" \
		--shard "$client_index/$client_count" --rate "$2" --duration "$3" --zipf 0 --warmup 5s --start-at "$(date -u -d "@$1" +%FT%TZ)" \
		--map cluster/cluster.json --topology "$here/topology.json" --site "$site" --samples "public/load-$1.$index" "${@:4}" >/dev/null 2>&1 </dev/null &
}

# stop_job NAME interrupts what run_timed started, and waits for its end.
stop_job() { [ ! -e "$1.pid" ] || { stop_process "$(cat "$1.pid")" && timeout 30 tail -s 0.2 -f /dev/null --pid "$(cat "$1.pid")"; }; }

# lose_nodes PATTERN kills and wipes the nodes whose names match the regular expression.
lose_nodes() {
	mapfile -t names < <(list_processes "$1")
	((${#names[@]} > 0)) || return 0
	log_event "lose ${names[*]}"
	run_bundle kill "${names[@]}"
	for name in "${names[@]}"; do rm -rf "$bundle/state/$name" "$bundle/keys/$name".*; done
}

join_node() {
	"$binary" node replace "$1" --id "$1-1" --powered-off --config provisioner/provisioner.toml >"$1.token" && "$binary" node join --bundle "$bundle" <"$1.token"
}

# replace_nodes PATTERN {join|operator}
replace_nodes() {
	local name
	for name in $(list_processes "$1"); do
		[ -e provisioner ] || "$binary" certificate issue provisioner --provisioner "$site" --output-directory provisioner >/dev/null
		for _ in {1..10}; do
			case $2 in
			join) run_timed "replace-$name" join_node "$name" ;;
			operator) run_timed "replace-$name" "$binary" node replace "$name" --id "$name-1" --powered-off ;;
			esac && break
			sleep 3
		done
		run_bundle start "$name"
	done
}

# run_operator NAME ARGUMENT... runs a command of the program.
run_operator() { ! is_role operator || run_timed "$1" "$binary" "${@:2}"; }
revoke_token() { ! is_role operator || run_timed revocation python3 "$here/probes.py" measure_revocation "$binary"; }
print_status() { ! is_role operator || python3 "$here/probes.py" print_status logs/status.jsonl "$@"; }
run_audit() { ! is_role collector || run_timed "$1" "$binary" audit --dir "$bundle"/state/collector-* --map cluster/cluster.json --authority cluster/ca.pem "${@:2}"; }

# merge_samples [FLAG...] checks the answers of all generators, and publishes the highest version of each secret.
merge_samples() {
	is_role operator || return 0
	mkdir -p samples
	local start
	start=$(cat load-start)
	while read -r other_index other_host; do
		download_file "$other_host" "$other_index" "load-$start.$other_index" >"samples/load-$start.$other_index" &
	done < <(awk '$3 == "client" {print $1, $2}' "$MACHINES_FILE")
	wait
	run_timed merge.json "$binary" bench merge samples/load-* --json --versions-file versions.json "$@"
	gzip -1 <versions.json >versions.gz && mv versions.gz public/
}

# read_all_secrets CONCURRENCY [SHARD]
read_all_secrets() {
	is_role client || return 0
	local shard=${2:-$client_index}
	download_file "$operator_host" "$operator_index" versions.gz | gunzip >"versions-$shard.json" &&
		run_library_bench "read-all-$shard" --shard "$shard/$client_count" --read-all --concurrency "$1" --versions-file "versions-$shard.json"
	run_timed ship "$binary" log ship --config loader/loader.toml
}

# profile_processes PATTERN signals the bundle's matching processes; see profile.go.
profile_processes() { for name in $(list_processes "$1"); do kill -USR1 "$(cat "$bundle/logs/$name.pid")"; done; }

# pack_results keeps the first and last lines of each server's log, and the counts of its messages.
pack_results() {
	local path
	for path in "$bundle"/logs/*.log; do
		{ grep -oE 'level=\w+ msg=("[^"]*"|\S+)' "$path" | sort | uniq -c; awk '{match($0, /msg="[^"]*"/)} counts[substr($0, RSTART, RLENGTH)]++ < 25' "$path" | cut -c-500; echo ...; tail -40 "$path" | cut -c-500; } >"logs/${path##*/}"
	done
	{ date +%s; run_bundle usage; df -m . | tail -1; grep TCP: /proc/net/sockstat; } >>logs/usage
	! is_role client || nice python3 "$here/probes.py" print_histograms public >logs/histograms.json
	! is_role client || curl -s -m 5 --cacert "$VAULT_CACERT" -H "Authorization: Bearer $(head -1 cluster/monitoring-token)" "https://$host:$gateway_port/metrics" | grep '^sharevault' | grep -v _bucket >"logs/metrics-$(date +%s)"
	tar -c logs profiles 2>/dev/null | nice xz -3 >"$results/results.tar.xz"
	rm -f profiles/*
}

stop_all() {
	for path in *.pid; do stop_job "${path%.pid}"; done
	run_bundle kill
	while read -r pid; do stop_process "$pid"; done <helpers.pids
}

at() {
	(
		[ "$1" = now ] || sleep "$(awk -v end=$(($(cat load-start) + $1)) -v now="$(date +%s.%N)" 'BEGIN {print (end > now ? end - now : 0)}')"
		"${@:2}"
	) >>logs/steps 2>&1 </dev/null &
}

"$@"
