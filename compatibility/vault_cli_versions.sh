#!/bin/sh
# Makes the calls of the vault CLI that concern versions and metadata, and prints a transcript
# that is the same for every compatible server.
# shellcheck source=compatibility/run_vault.sh
. "$(dirname "$0")/run_vault.sh"

path=secret/cli-versions/a
state='^(version .*|destroyed .*|deletion_time +(2|n/a)|custom_metadata .*|value .*|No value found.*)'
settings='^((current|oldest)_version|max_versions|cas_required|custom_metadata|delete_version_after) .*'
history="$settings|Version [0-9]+|^(destroyed .*|deletion_time +(2|n/a))"

run_vault '.+' kv metadata put -max-versions=3 -custom-metadata=owner=billing $path
run_vault "$history" kv metadata get $path
run_vault "$state" kv get $path
run_vault "$state" kv put -cas=0 $path value=1
for value in 2 3 4; do
  run_vault '^version .*' kv put $path value=$value
done
run_vault "$history" kv metadata get $path
run_vault "$state" kv get -version=1 $path
run_vault "$state" kv get -version=2 $path
run_vault "$state" kv rollback -version=2 $path
run_vault "$state" kv get $path
run_vault 'No value found.*' kv rollback -version=1 $path
run_vault '.+' kv delete -versions=3,4 $path
run_vault "$state" kv get -version=3 $path
run_vault 'Cannot roll back.*' kv rollback -version=3 $path
run_vault '.+' kv undelete -versions=3 $path
run_vault "$state" kv get -version=3 $path
run_vault '.+' kv destroy -versions=3,4 $path
run_vault '.+' kv undelete -versions=3,4 $path
run_vault 'Cannot roll back.*' kv rollback -version=3 $path
run_vault "$history" kv metadata get $path
run_vault '.+' kv delete $path
run_vault '^version .*' kv put $path value=6
run_vault '.+' kv undelete -versions=5 $path
run_vault "$state" kv get -version=5 $path
run_vault '.+' kv metadata put -cas-required=true $path
run_vault 'check-and-set parameter required for this call' kv put $path value=7
run_vault "$state" kv rollback -version=5 $path
run_vault '.+' kv metadata patch -custom-metadata=tier=1 -cas-required=false $path
run_vault "$settings" kv metadata get $path
run_vault '.+' kv metadata patch -remove-custom-metadata=owner $path
run_vault "$state" kv patch $path value=8
run_vault '.+' kv metadata delete $path
run_vault "$state" kv get -version=7 $path
run_vault '^custom_metadata .*' kv put $path value=9
