package client

import (
	"context"
	"fmt"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/wayward-custody/sharevault/internal/core/access"
	"github.com/wayward-custody/sharevault/internal/core/register"
)

// MaxVersionLimit is the highest value of MaxVersions in [Settings] and in a [Policy].
const MaxVersionLimit = register.MaxVersionCount

// CustomMetadata is an immutable map of labels of a path. The zero value is empty. Nodes store it
// without splitting it, so it must hold no secret.
type CustomMetadata struct{ encoding register.CustomMetadata }

// NewCustomMetadata accepts up to 64 entries and 4 KiB. A key has 1 to 128 bytes of printable UTF-8, and a value
// 1 to 512. Otherwise it fails with [ErrInvalidSetting].
func NewCustomMetadata(entries map[string]string) (CustomMetadata, error) {
	for key, value := range entries {
		text := key + " " + value
		if value == "" || !utf8.ValidString(text) || strings.ContainsFunc(text, isUnprintable) {
			return CustomMetadata{}, fmt.Errorf("%w: custom metadata %.40q has an empty value or an unprintable character",
				ErrInvalidSetting, key)
		}
	}
	encoding, err := register.NewCustomMetadata(entries)
	if err != nil {
		return CustomMetadata{}, fmt.Errorf("%w: %w", ErrInvalidSetting, err)
	}
	return CustomMetadata{encoding}, nil
}

func isUnprintable(character rune) bool { return !unicode.IsPrint(character) }

// GetEntries returns a new map, or nil if m is empty.
func (m CustomMetadata) GetEntries() map[string]string { return m.encoding.GetEntries() }

// Settings holds the settings of one path. A purge resets them.
type Settings struct {
	// MaxVersions, unless 0, overrides that of the [Policy]. The next put applies it.
	MaxVersions int
	// RequiresCAS makes each put without a condition fail with [ErrCASRequired].
	RequiresCAS    bool
	CustomMetadata CustomMetadata
	// Revision counts the changes of the settings since the last purge. UpdatedAt is the time of the last one, or zero.
	Revision  uint64
	UpdatedAt time.Time
}

func newSettings(state *register.State) Settings {
	settings := Settings{
		MaxVersions: int(state.Settings.MaxVersions), RequiresCAS: state.Settings.RequiresCAS,
		CustomMetadata: CustomMetadata{state.CustomMetadata}, Revision: state.Settings.Revision,
	}
	if settings.Revision > 0 {
		settings.UpdatedAt = convertTimestamp(state.Settings.UpdatedAt)
	}
	return settings
}

// SettingsChange holds new values for [Settings]. A nil field changes or requires nothing.
type SettingsChange struct {
	MaxVersions    *int
	RequiresCAS    *bool
	CustomMetadata *CustomMetadata
	// RequiredRevision makes the change fail with a [*ConflictError] unless the path has that revision.
	RequiredRevision *Revision
	// KeepsVersions refuses a lower version limit, as if the client lacked the right to delete.
	KeepsVersions bool
}

// UpdateSettings applies change to path, which needs no version, and creates none. It needs the right to write,
// and to lower the version limit also the right to delete. It fails like [Client.Put], and with
// [ErrInvalidSetting].
func (c *Client) UpdateSettings(ctx context.Context, path string, change SettingsChange) error {
	command := register.Command{Kind: register.CommandConfigure, Change: register.SettingsChange{
		RequiresCAS:   clonePointer(change.RequiresCAS),
		MayLowerLimit: !change.KeepsVersions && c.checkRights(access.Delete, path) == nil,
	}}
	if err := validateVersionLimit(change.MaxVersions); err != nil {
		return err
	}
	if change.RequiredRevision != nil {
		command.RequiredRevision = new(register.Revision(*change.RequiredRevision))
	}
	if change.MaxVersions != nil {
		command.Change.MaxVersions = new(uint8(*change.MaxVersions))
	}
	if change.CustomMetadata != nil {
		command.Change.CustomMetadata = new(change.CustomMetadata.encoding)
	}
	_, err := c.runChange(ctx, path, command)
	return err
}

// clonePointer keeps a caller from changing a command that [Client.SettleWrite] submits again.
func clonePointer[T any](pointer *T) *T {
	if pointer == nil {
		return nil
	}
	return new(*pointer)
}

func validateVersionLimit(limit *int) error {
	if limit != nil && (*limit < 0 || *limit > MaxVersionLimit) {
		return fmt.Errorf("%w: max_versions is %d, expected 0 to %d", ErrInvalidSetting, *limit, MaxVersionLimit)
	}
	return nil
}
