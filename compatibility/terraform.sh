#!/bin/sh
# Manages a secret with the Terraform provider, and prints a transcript that is the same for every
# compatible server. The provider is in the directory plugins beside tofu's bin, as conda-forge installs it.
plugins=$(dirname "$(command -v tofu)")/../plugins
cd "$HOME" || exit
cat >main.tf <<'END'
terraform {
  required_providers {
    vault = { source = "registry.terraform.io/hashicorp/vault" }
  }
}
provider "vault" { skip_child_token = true }
variable "value" { default = "first" }
variable "erase" { default = false }
resource "vault_kv_secret_v2" "managed" {
  mount               = "secret"
  name                = "terraform/a"
  data_json           = jsonencode({ password = var.value })
  delete_all_versions = var.erase
}
data "vault_kv_secret_v2" "stored" {
  mount      = "secret"
  name       = "terraform/a"
  depends_on = [vault_kv_secret_v2.managed]
}
output "result" {
  value = "${vault_kv_secret_v2.managed.name} is ${nonsensitive(data.vault_kv_secret_v2.stored.data.password)}"
}
END

# run_tofu ARGUMENT... prints the exit code and the summary, or all output after a failure.
run_tofu() {
  output=$(TF_CLI_ARGS=-no-color tofu "$@" 2>&1)
  code=$?
  echo "tofu $*: exit $code"
  if [ "$code" = 0 ]; then
    printf '%s\n' "$output" | grep -E '^(result =|(Apply|Destroy) complete|No changes|Import successful)'
  else
    printf '%s\n' "$output"
  fi
}

tofu init -plugin-dir="$plugins" >/dev/null || exit
run_tofu apply -auto-approve
run_tofu plan -detailed-exitcode
run_tofu apply -auto-approve -var value=second
run_tofu state rm vault_kv_secret_v2.managed
run_tofu import -var value=second vault_kv_secret_v2.managed secret/data/terraform/a
run_tofu destroy -auto-approve
run_tofu apply -auto-approve -var erase=true
run_tofu destroy -auto-approve -var erase=true
