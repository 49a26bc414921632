package gateway

import (
	"bytes"
	"strconv"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/wayward-custody/sharevault/client"
)

// getScalarText returns the content of a JSON string, or the text of any other value. null counts as "0", which
// is the zero value of each setting.
func getScalarText(text jsontext.Value) string {
	if isJSONNull(text) {
		return "0"
	}
	return string(bytes.Trim(text, `"`))
}

// readSettings parses the fields that a path and the mount share, and also accepts those in otherNames.
func (e *exchange) readSettings(otherNames ...string) (fields members, change client.PolicyChange, err error) {
	if fields, err = e.readBody(); err == nil {
		err = fields.checkNames("field", append(otherNames, "max_versions", "cas_required", "delete_version_after")...)
	}
	if err != nil {
		return nil, change, err
	}
	if text, hasField := fields["max_versions"]; hasField {
		count, err := strconv.Atoi(getScalarText(text))
		if change.MaxVersions = &count; err != nil || count < 0 || count > client.MaxVersionLimit {
			return nil, change, newInvalidError("max_versions is not an integer from 0 to %d", client.MaxVersionLimit)
		}
	}
	if text, hasField := fields["cas_required"]; hasField {
		isRequired, err := strconv.ParseBool(getScalarText(text))
		if change.RequiresCAS = &isRequired; err != nil {
			return nil, change, newInvalidError("cas_required is not a boolean")
		}
	}
	if text, hasField := fields["delete_version_after"]; hasField && getScalarText(text) != "" {
		if delay, err := time.ParseDuration(getScalarText(text)); err != nil || delay != 0 {
			return nil, change, newInvalidError("delete_version_after is not 0: sharevault deletes no latest version by age")
		}
	}
	return fields, change, nil
}

// applyCustomMetadata returns entries, which it may modify, after the JSON merge patch in text.
func applyCustomMetadata(entries map[string]string, text jsontext.Value) (*client.CustomMetadata, error) {
	var changes members
	if json.Unmarshal(text, &changes) != nil {
		return nil, newInvalidError("custom_metadata is not a JSON object")
	}
	if entries == nil || isJSONNull(text) {
		entries = map[string]string{}
	}
	for key, value := range changes {
		switch value.Kind() {
		case 'n':
			delete(entries, key)
		case '"':
			unquoted, _ := jsontext.AppendUnquote(nil, value) // The body is valid JSON.
			entries[key] = string(unquoted)
		case '{', '[':
			return nil, newInvalidError("custom_metadata %.40q is not a string", key)
		default:
			entries[key] = string(value)
		}
	}
	metadata, err := client.NewCustomMetadata(entries)
	return &metadata, err
}
