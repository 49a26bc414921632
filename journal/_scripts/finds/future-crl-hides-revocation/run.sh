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

first_update=$(date -ud "$([ "${CONTROL:-0}" = 1 ] || echo +2 hours) now" +%Y%m%d%H%M%SZ)
mkdir public && touch index && echo 01 >serial && echo 01 >crlnumber
cat >authority.cnf <<END
[ca]
default_ca = authority
[authority]
database = index
serial = serial
crlnumber = crlnumber
new_certs_dir = .
default_md = sha256
policy = names
default_days = 2
default_crl_days = 2
certificate = authority.pem
private_key = authority.key
x509_extensions = client
[names]
commonName = supplied
[client]
extendedKeyUsage = clientAuth
crlDistributionPoints = URI:http://127.0.0.1:18998/list.crl
END
{
  openssl req -x509 -newkey rsa:2048 -nodes -keyout authority.key -out authority.pem -subj /CN=authority &&
    openssl req -newkey rsa:2048 -nodes -keyout leaf.key -out leaf.csr -subj /CN=leaf &&
    openssl ca -config authority.cnf -batch -notext -in leaf.csr -out leaf.pem &&
    openssl ca -config authority.cnf -gencrl -crl_lastupdate "$first_update" -out public/list.crl
} 2>/dev/null || fail_setup openssl
python3 -m http.server 18998 --bind 127.0.0.1 --directory public >/dev/null 2>&1 &
server_pid=$!
sleep 2
curl -sf --noproxy "*" http://127.0.0.1:18998/list.crl >/dev/null || fail_setup "CRL server"
"$binary" role set batch --method cert --allow read:batch --subject leaf --authority-file authority.pem >/dev/null || fail_setup role
get_login_status() { get_status 0 auth/cert/login -d '{"name":"batch"}' --cert leaf.pem --key leaf.key; }
first_status=$(get_login_status)
{ openssl ca -config authority.cnf -revoke leaf.pem && openssl ca -config authority.cnf -gencrl -out public/list.crl; } 2>/dev/null || fail_setup revocation
sleep 305
status=$(get_login_status)
grep -h "revocation status" "$SHAREVAULT_DIR/logs/gateway-0.log"
echo "expected: 403 for a certificate 305 s after its revocation; actual: $status (before it: $first_status)"
case $status in 403 | 503) exit 0 ;; 200) exit 1 ;; *) exit 2 ;; esac
