# shellcheck shell=sh
# run_vault PATTERN ARGUMENT... prints the exit code and the parts of the output that match PATTERN.
run_vault() {
  pattern=$1
  shift
  output=$(vault "$@" 2>&1)
  echo "vault $*: exit $?"
  printf '%s\n' "$output" | grep -Eo -- "$pattern" | tr -s ' '
}
