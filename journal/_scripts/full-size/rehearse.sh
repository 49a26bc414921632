#!/usr/bin/env bash
# Usage: rehearse.sh DIRECTORY
# Runs every step but the region's outage on this machine, with one group and one gateway in each site. It needs 32 vCPUs.
set -u
here=$(dirname "$(realpath "$0")") directory=$(realpath -m "$1")
export SECRET_COUNT=20000 ECHO_RATE=10
# run_step ROLE_PATTERN STEP...
run_step() {
	echo "$(date +%T) $*"
	for index in $(awk -v role="$1" '$3 ~ role {print $1}' "$directory/machines.txt"); do
		"$directory/step.sh" "$index" "$directory/work/$index" "$directory/results/$index" "${@:2}" &
	done
	wait
}
[ -e "$directory/sharevault" ] || "$here/build.sh" "$directory"
cd "$directory" || exit
: >sampler.py # The machines would all sample the same counters.
python3 "$here/create_layout.py" . '127.0.1.{}' 1 1 2
./sharevault init inventory.toml --dir cluster >/dev/null && tar -czf cluster.tar.gz cluster || exit
trap 'run_step . stop_all 2>/dev/null' EXIT
run_step . start_servers
run_step operator bootstrap_cluster
run_step 'client|operator|collector' start_services
run_step client set_preload_end $(($(date +%s) + 90))
run_step client preload_secrets 8
run_step 'client|operator' export_backup full
run_step . start_load $(($(date +%s) / 5 * 5 + 35)) 20 10m
run_step storage at 5 lose_nodes 'node-5-.-3'
run_step storage at 20 replace_nodes 'node-5-.-3' join
run_step storage at 30 lose_nodes 'node-9-0-[0-4]'
run_step storage at 40 replace_nodes 'node-9-0-[0-4]' operator
run_step operator at 10 revoke_token
run_step operator at 12 run_operator status status
run_step client at 15 profile_processes gateway-0
run_step 'client|operator' at 70 export_backup increment full
run_step operator at 90 run_operator rebalance rebalance --drain-group 11
sleep 150
run_step client stop_job load
run_step operator merge_samples --window quiet=0s:5s
run_step client read_all_secrets 16
run_step operator print_status 40 3
run_step collector run_audit audit
run_step . pack_results
