package gateway

import (
	"fmt"
	"net/http"
	"slices"
)

// fixedSettings maps each field of a metadata write to the JSON values that every path has.
var fixedSettings = map[string][]string{
	"max_versions":         {`0`, `1`},
	"cas_required":         {`false`},
	"delete_version_after": {`0`, `"0s"`},
	"custom_metadata":      {`null`, `{}`},
}

// serveSettings accepts a metadata write that changes nothing. With each update of a secret,
// Terraform's vault_kv_secret_v2 writes back the settings that it has read.
func (e *exchange) serveSettings() error {
	fields, err := e.readBody()
	if err != nil {
		return err
	}
	isUnchanged := true
	for name, value := range fields {
		isUnchanged = isUnchanged && slices.Contains(fixedSettings[name], string(value))
		clear(value)
	}
	if !isUnchanged {
		return &responseError{
			http.StatusMethodNotAllowed,
			classUnsupported,
			fmt.Sprintf(
				"unsupported operation: sharevault does not implement changes of metadata; it accepts only %v",
				fixedSettings,
			),
		}
	}
	e.writeResponse(http.StatusNoContent, "", nil)
	return nil
}
