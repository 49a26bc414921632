#!/bin/bash
# Usage: generate_backups.sh BINARY OUTPUT.zip. It needs age-keygen and python3.
# Writes the backups that TestBackupsOfFormat3AreRestored expects. format-3.zip is that of release 9494dd22.
set -euo pipefail
binary=$(realpath "$1") output=$(realpath "$2") work_directory=$(mktemp -d)
export SHAREVAULT_DIR=$work_directory/cluster
trap '"$binary" dev down >/dev/null; rm -rf "$work_directory"' EXIT
cd "$work_directory"
put_secret() { printf %s "$2" | "$binary" put "$1" --timeout 30s; }
export_backup() { "$binary" export "$@" --recipient "$(age-keygen -y backup.key)"; }

"$binary" dev up --sites 4
age-keygen -o backup.key # An X25519 key keeps the files small.
for path in kept rotated deleted destroyed configured; do put_secret "$path" 1; done
"$binary" settings set configured --max-versions 5 --cas-required --custom-metadata owner=a
"$binary" settings set unwritten --max-versions 2
export_backup chain/0/
put_secret rotated 2
"$binary" delete deleted
export_backup chain/1/ --since chain/0/
put_secret created 1
"$binary" destroy destroyed
"$binary" destroy rotated --versions 1
export_backup chain/2/ --since chain/1/
export_backup single.age
rm chain/[01]/*.index
python3 -m zipfile -c "$output" backup.key chain single.age
