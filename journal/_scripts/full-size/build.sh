#!/usr/bin/env bash
# Usage: build.sh DIRECTORY
# Builds the programs of a run into DIRECTORY, and copies its scripts there.
set -euo pipefail
here=$(dirname "$(realpath "$0")") directory=$(realpath -m "$1")
root=$(realpath "$here/../../..")
mkdir -p "$directory"
cd "$root"
echo "{\"Replace\": {\"$root/cmd/sharevault/profile.go\": \"$here/profile.go\"}}" >"$directory/overlay.json"
go build -overlay "$directory/overlay.json" -o "$directory/sharevault" ./cmd/sharevault
go build -o "$directory/read-tail" "$here/../machine-time/read_tail.go"
cp "$here"/{step.sh,probes.py} "$here/../machine-time/sampler.py" scripts/run-bundle "$directory"
git rev-parse HEAD >"$directory/commit"
