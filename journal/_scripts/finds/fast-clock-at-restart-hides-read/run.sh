#!/bin/sh
# Usage: [CONTROL=1] run.sh BINARY. Exit code 0: right; 1: the bug shows; 2: the set-up failed.
exec python3 -B "$(dirname "$0")/scenario.py" "$@"
