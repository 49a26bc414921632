#!/bin/bash
# Usage: run.sh BINARY. It needs jq and openssl.
# Exit code 0: right behaviour; 1: the bug shows; 2: the set-up has failed. CONTROL=1 omits the trigger.
set -u
binary=$(realpath "$1")
work_directory=$(mktemp -d)
export SHAREVAULT_DIR=$work_directory/cluster
trap '"$binary" dev down >/dev/null 2>&1; rm -rf "$work_directory"' EXIT
cd "$work_directory" && "$binary" dev up --sites 4 >/dev/null || exit 2
{
  openssl req -x509 -newkey rsa:2048 -nodes -keyout authority.key -out authority.pem -subj /CN=authority &&
    openssl req -x509 -newkey rsa:2048 -nodes -keyout leaf.key -out leaf.pem -subj /CN=leaf -CA authority.pem -CAkey authority.key
} 2>/dev/null || exit 2
# The trigger is a chain that was copied without its first character.
cat leaf.pem authority.pem | tail -c "+$([ "${CONTROL:-0}" = 1 ] && echo 1 || echo 2)" >chain.pem
if ! "$binary" role set web --method jwt --allow read:web --subject web --issuer issuer --audience vault --public-key-file chain.pem >/dev/null; then
  echo "expected: a refusal, or the key of the leaf; actual: a refusal"
  exit 0
fi
modulus=$("$binary" role list --json | jq -r '.[0].jwks.keys[].n + "=="' | basenc -d --base64url | basenc -w0 --base16)
for name in leaf authority; do
  [ "Modulus=$modulus" = "$(openssl x509 -noout -modulus -in $name.pem)" ] || continue
  echo "expected: a refusal, or the key of the leaf; actual: exit code 0, and the role has only the key of the $name"
  [ $name = leaf ]
  exit
done
exit 2
