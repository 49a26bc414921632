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

create_authority() { openssl req -x509 -newkey rsa:2048 -nodes -keyout "$1.key" -out "$1.pem" -subj "/CN=$1" 2>/dev/null; }
issue_certificate() {
  openssl req -x509 -newkey rsa:2048 -nodes -keyout "$1.key" -out "$1.pem" -subj "/CN=$1" -CA "$2.pem" -CAkey "$2.key" \
    -addext basicConstraints=CA:FALSE 2>/dev/null
}
encode_base64url() { basenc --base64url -w0 | tr -d =; }
get_jwt_login_status() {
  local message
  message=$(printf '{"alg":"RS256"}' | encode_base64url).$(printf '{"iss":"i","aud":"a","sub":"s","exp":%d}' $(($(date +%s) + 600)) | encode_base64url)
  get_status 0 auth/jwt/login -d "{\"role\":\"web\",\"jwt\":\"$message.$(printf %s "$message" | openssl dgst -sha256 -sign "$1.key" | encode_base64url)\"}"
}
create_authority first && create_authority second && create_authority third && issue_certificate leaf first || fail_setup openssl

if [ "${CONTROL:-0}" = 1 ]; then
  cat leaf.pem first.pem >chain.pem
  cat first.pem second.pem third.pem >authorities.pem
else
  { printf '\xef\xbb\xbf'; cat leaf.pem first.pem; } >chain.pem
  # `vault read -field=certificate > first.pem` writes no final line feed.
  { printf %s "$(cat first.pem)"; cat second.pem third.pem; } >authorities.pem
fi
jwt_result=refused certificate_result=refused
if "$binary" role set web --method jwt --allow read:web --issuer i --audience a --subject s --public-key-file chain.pem >/dev/null; then
  jwt_result="$(get_jwt_login_status leaf)/$(get_jwt_login_status first)"
fi
if "$binary" role set batch --method cert --allow read:batch --subject leaf --authority-file authorities.pem >/dev/null; then
  certificate_result=$(get_status 0 auth/cert/login -d '{"name":"batch"}' --cert leaf.pem --key leaf.key)
fi
echo "expected: JWTs of leaf/authority 200/403, certificate 200, or a refused file; actual: $jwt_result, $certificate_result"
[[ $jwt_result =~ ^(refused|200/403)$ && $certificate_result =~ ^(refused|200)$ ]]
