#!/bin/sh
# Makes KV version 2 calls with the vault CLI, and prints a transcript that is the
# same for every compatible server.
# shellcheck source=compatibility/run_vault.sh
. "$(dirname "$0")/run_vault.sh"

run_vault '^(Initialized|Sealed) .*' status
run_vault 'No value found.*' kv get secret/cli/a
run_vault '^version .*' kv put -cas=0 secret/cli/a user=é 'password=<a b>'
run_vault 'check-and-set parameter did not match the current version' kv put -cas=0 secret/cli/a user=other
run_vault '^version .*' kv patch secret/cli/a added=1
run_vault '^version .*' kv patch -method=rw -mount=secret cli/a added=2
run_vault '^version .*' kv patch -remove-data=user secret/cli/a
run_vault '^(version|added|password|user) .*' kv get secret/cli/a
run_vault '.+' kv get -field=password -version=4 secret/cli/a
run_vault 'No value found.*' kv get -version=5 secret/cli/a
echo '{"number": 12, "nested": {"x": true}}' | run_vault '^version .*' kv put 'secret/cli/b/c d' -
run_vault '"(number|x|version)": [a-z0-9]+' kv get -format=json 'secret/cli/b/c d'
run_vault '^current_version .*' kv metadata get secret/cli/a
run_vault '.+' kv list secret/cli
run_vault '.+' kv list -format=json -mount=secret cli/b/
run_vault '^cli/$' kv list secret
run_vault '^cli/$' kv list -mount=secret
run_vault '.+' kv list secret/cli/absent
run_vault '.+' kv delete secret/cli/a
run_vault '^(version .*|deletion_time +2|password)' kv get secret/cli/a
run_vault '^version .*' kv put -cas=4 secret/cli/a user=new
state='^(version .*|destroyed .*|deletion_time +(2|n/a)|user .*|No value found.*)'
run_vault '.+' kv delete -versions=4 secret/cli/a
run_vault "$state" kv get secret/cli/a
run_vault '.+' kv delete -versions=5,9 secret/cli/a
run_vault "$state" kv get secret/cli/a
run_vault '.+' kv undelete -versions=5 secret/cli/a
run_vault "$state" kv get secret/cli/a
run_vault '.+' kv destroy -versions=5 secret/cli/a
run_vault '.+' kv undelete -versions=5 secret/cli/a
run_vault "$state" kv get secret/cli/a
run_vault '.+' kv metadata delete secret/cli/a
run_vault "$state" kv get secret/cli/a
run_vault 'No value found.*' kv metadata get secret/cli/a
run_vault '^destroyed .*' kv put -cas=0 secret/cli/a user=again
VAULT_NAMESPACE=root run_vault '.+' kv get -field=user secret/cli/a
VAULT_TOKEN=unknown run_vault 'Code: [0-9]+' kv get secret/cli/a
