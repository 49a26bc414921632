package sharing

import "fmt"

// Format is a way to turn a secret into items. The length of an item determines its format, and
// every digest covers that length, so no message or record names a format.
type Format string

const (
	// FormatCompact encrypts the secret, shares the key, and spreads the ciphertext over 8 shares.
	// It is the default, which the empty Format also selects.
	FormatCompact Format = "compact"
	// FormatShamir shares the secret itself, so no cipher protects it. It is not the default because
	// its items are 7 times as long. journal/compact-items.md has the measurements.
	FormatShamir Format = "shamir"
)

const (
	// lengthGranularity is the precision with which the length of an item reveals that of its secret.
	lengthGranularity = 128

	// A compact item has minCompactSize plus a multiple of compactSizeStep bytes, which is never a
	// multiple of lengthGranularity.
	minCompactSize  = keySize + compactSizeStep/2
	compactSizeStep = lengthGranularity / threshold
)

// Validate returns an error unless f is empty or a known format.
func (f Format) Validate() error {
	if f != "" && f != FormatCompact && f != FormatShamir {
		return fmt.Errorf("item_format is %q, expected %q or %q", f, FormatCompact, FormatShamir)
	}
	return nil
}

// GetItemSize returns the length of each item of a secret of secretSize bytes.
func (f Format) GetItemSize(secretSize int) int {
	if f == FormatShamir {
		return roundUp(payloadHeaderSize+secretSize, lengthGranularity)
	}
	extraBodySize := max(0, bodyOverhead+secretSize-getBodySize(minCompactSize))
	return minCompactSize + roundUp(extraBodySize, lengthGranularity)/threshold
}

// GetItemSize is [Format.GetItemSize] for the default format.
func GetItemSize(secretSize int) int { return FormatCompact.GetItemSize(secretSize) }

// getFormat returns the format of the items of itemSize bytes, which is a valid size.
func getFormat(itemSize int) Format {
	if itemSize%lengthGranularity == 0 {
		return FormatShamir
	}
	return FormatCompact
}

// IsValidItemSize reports whether some secret has items of size bytes in some format.
func IsValidItemSize(size int) bool {
	if getFormat(size) == FormatShamir {
		return size > 0 && size <= MaxItemSize
	}
	return size >= minCompactSize && size <= GetItemSize(MaxSecretSize) && (size-minCompactSize)%compactSizeStep == 0
}

func validateItemSize(size int) error {
	if !IsValidItemSize(size) {
		return fmt.Errorf("item has %d bytes, expected a positive multiple of %d up to %d, "+
			"or %d plus a multiple of %d up to %d",
			size, lengthGranularity, MaxItemSize, minCompactSize, compactSizeStep, GetItemSize(MaxSecretSize))
	}
	return nil
}

func roundUp(value, multiple int) int { return (value + multiple - 1) / multiple * multiple }
