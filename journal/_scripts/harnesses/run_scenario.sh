#!/bin/sh
# Usage: [CONTROL=1] run.sh BINARY. Exit code 0: right behaviour; 1: the bug shows; 2: the set-up failed.
# Each run.sh that links to this file runs the scenario.py beside the link.
[ -x "${1:-}" ] || { echo "expected: an executable as \$1; actual: '${1:-}'"; exit 2; }
exec python3 -B "$(dirname "$0")/scenario.py" "$@"
