package gateway

import (
	"bytes"
	"errors"

	"github.com/go-json-experiment/json/jsontext"
)

// orderedObject holds the members of a JSON object in order.
type orderedObject struct {
	members []objectMember
	indexes map[string]int
}

// objectMember aliases the text of its object. nameText is name with its quotes and escapes.
type objectMember struct {
	name            string
	nameText, value jsontext.Value
}

// parseObject returns an empty object if text is another kind of value.
func parseObject(text jsontext.Value) (orderedObject, error) {
	parsed := orderedObject{indexes: map[string]int{}}
	if text.Kind() != '{' {
		return parsed, nil
	}
	// The decoder reads a bytes.Buffer in place, so it leaves no copy of a secret.
	decoder := jsontext.NewDecoder(bytes.NewBuffer(text))
	_, err := decoder.ReadToken()
	readValue := func() jsontext.Value {
		value, readErr := decoder.ReadValue()
		err = errors.Join(err, readErr)
		end := int(decoder.InputOffset())
		return text[end-len(value) : end]
	}
	for err == nil && decoder.PeekKind() != '}' {
		nameText := readValue()
		name, unquoteErr := jsontext.AppendUnquote(nil, nameText)
		member := objectMember{name: string(name), nameText: nameText, value: readValue()}
		*parsed.getMember(member), err = member, errors.Join(err, unquoteErr)
	}
	return parsed, err
}

// getMember returns the member with the name of other. If o has none, it appends one without a value.
func (o *orderedObject) getMember(other objectMember) *objectMember {
	index, exists := o.indexes[other.name]
	if !exists {
		index, other.value = len(o.members), nil
		o.indexes[other.name], o.members = index, append(o.members, other)
	}
	return &o.members[index]
}

// formatText omits the members without a value.
func (o *orderedObject) formatText() jsontext.Value {
	parts := [][]byte{[]byte("{")}
	var separator []byte
	for _, member := range o.members {
		if member.value != nil {
			parts, separator = append(parts, separator, member.nameText, []byte(":"), member.value), []byte(",")
		}
	}
	return bytes.Join(append(parts, []byte("}")), nil)
}

// applyMergePatch returns target after the JSON merge patch (RFC 7396) patch. Existing
// members keep their order, and new ones follow in the order of patch.
func applyMergePatch(target, patch jsontext.Value) (jsontext.Value, error) {
	if patch.Kind() != '{' {
		return patch, nil
	}
	changes, err := parseObject(patch)
	if err != nil {
		return nil, errors.New("patch is not a JSON object")
	}
	merged, err := parseObject(target)
	if err != nil {
		return nil, errors.New("the stored secret has a duplicate member name or an unpaired surrogate; put it again")
	}
	for _, change := range changes.members {
		if member := merged.getMember(change); isJSONNull(change.value) {
			member.value = nil
		} else if member.value, err = applyMergePatch(member.value, change.value); err != nil {
			return nil, err
		}
	}
	return merged.formatText(), nil
}

func isJSONNull(text jsontext.Value) bool { return text.Kind() == 'n' }
