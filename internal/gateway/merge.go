package gateway

import (
	"errors"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// applyMergePatch returns target after the JSON merge patch (RFC 7396) patch.
func applyMergePatch(target, patch jsontext.Value) (jsontext.Value, error) {
	if patch.Kind() != '{' {
		return patch, nil
	}
	var patchMembers members
	if json.Unmarshal(patch, &patchMembers) != nil {
		return nil, errors.New("patch is not a JSON object")
	}
	merged := members{}
	if target.Kind() == '{' && json.Unmarshal(target, &merged) != nil {
		return nil, errors.New("the stored secret has a duplicate member name or an unpaired surrogate; put it again")
	}
	for name, memberPatch := range patchMembers {
		if isJSONNull(memberPatch) {
			delete(merged, name)
			continue
		}
		member, err := applyMergePatch(merged[name], memberPatch)
		if err != nil {
			return nil, err
		}
		merged[name] = member
	}
	return json.Marshal(merged, json.Deterministic(true), jsontext.PreserveRawStrings(true))
}

func isJSONNull(text jsontext.Value) bool { return text.Kind() == 'n' }
