#!/bin/bash
# Usage: run.sh BINARY. It needs curl, jq and openssl.
# Exit code 0: right behaviour; 1: the bug shows; 2: the set-up has failed. CONTROL=1 omits the trigger.
set -u
binary=$(realpath "$1")
work_directory=$(mktemp -d)
export SHAREVAULT_DIR=$work_directory/cluster
server_pid=
trap '[ -z "$server_pid" ] || kill "$server_pid"; "$binary" dev down >/dev/null 2>&1; rm -rf "$work_directory"' EXIT
fail_setup() { echo "set-up failed: $*"; exit 2; }
cd "$work_directory" || exit 2

# get_status SITE PATH CURL_OPTION... prints the HTTP status, and saves the response in the file body.
get_status() {
  local address path=$2
  address=$(sed -n "s/^listen_address = .\(.*\)./\1/p" "$SHAREVAULT_DIR/config/gateway-$1.toml")
  shift 2
  curl -s --noproxy "*" --max-time 25 --cacert "$SHAREVAULT_DIR/ca.pem" -o body -w "%{http_code}" "$@" "https://$address/v1/$path"
}
"$binary" dev up >/dev/null || fail_setup "dev up"

role_id=$("$binary" role set app --method approle --allow read:app) && secret_id=$("$binary" role secret-id create app 2>/dev/null) || fail_setup role
printf secret | "$binary" put app/key >/dev/null || fail_setup put
[ "$(get_status 0 auth/approle/login -d "{\"role_id\":\"$role_id\",\"secret_id\":\"$secret_id\"}")" = 200 ] || fail_setup login
header="X-Vault-Token: $(jq -r .auth.client_token body)"

"$binary" dev partition site:0 || fail_setup partition
first_status=$(get_status 0 auth/token/revoke-self -X POST -H "$header")
second_status=$(get_status 0 auth/token/revoke-self -X POST -H "$header")
echo "revoke-self in the partition: $first_status; repeated: $second_status $(cat body)"
if [ "${CONTROL:-0}" != 1 ]; then
  for member in 0 1 2 3 4 5 6 7 8 9; do "$binary" dev kill --wipe "node:0/0/$member" >/dev/null || fail_setup wipe; done
fi
"$binary" dev up >/dev/null || fail_setup "second dev up"
sleep 45
statuses=$(for site in 0 1 2 3 4; do get_status "$site" secret/data/app/key -H "$header"; echo; done | xargs)
echo "expected: one status at all gateways 45 s after the fault; actual: $statuses"
case $statuses in "403 403 403 403 403" | "200 200 200 200 200") exit 0 ;; *403*200* | *200*403*) exit 1 ;; *) exit 2 ;; esac
