#!/bin/bash
# Usage: build.sh SOURCE_DIRECTORY WORK_DIRECTORY (absolute paths). Adds cmd/historycheck to that checkout.
set -e
harness=$(dirname "$(realpath "$0")")
mkdir -p "$2" "$1/cmd/historycheck"
cp "$harness"/{load,check}.go "$1/cmd/historycheck"
go -C "$1" build -o "$2/" ./cmd/sharevault ./cmd/historycheck
go -C "$harness/crashfs" build -o "$2/crashfs" .
