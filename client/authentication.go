package client

import (
	"crypto/rand"
	"errors"
	"fmt"

	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/security/writerkey"
)

// Invariant: the envelope of the longest value can be split. A violation fails compilation.
const _ = uint(sharing.MaxSecretSize - MaxSecretSize - writerkey.Overhead)

func openWriterKeys(settings *config.Client) (*writerkey.RingFile, error) {
	if settings.WriterKeyFile == "" {
		return nil, errors.New("writer_key_file is required to read or write secrets; set it to a copy of the cluster's writer key ring")
	}
	return writerkey.OpenRingFile(settings.WriterKeyFile)
}

// splitValue returns the items of value with the tag of the active key of ring.
func (c *Client) splitValue(ring *writerkey.Ring, path string, writeID sharing.WriteID, value []byte) (*sharing.Split, error) {
	envelope := ring.SealValue(path, writeID, value)
	defer clear(envelope)
	return c.itemFormat.SplitSecret(rand.Reader, path, writeID, envelope)
}

// authenticateValue returns the verified envelope in combined, or zeroes combined.
// writeID is the ID under which the value was first split, as in [sharing.CombineShares].
func (c *Client) authenticateValue(path string, writeID sharing.WriteID, combined []byte) (writerkey.Envelope, error) {
	envelope, err := writerkey.ParseEnvelope(combined)
	if err == nil {
		err = c.writerKeys.GetRing().VerifyEnvelope(path, writeID, envelope)
	}
	if errors.Is(err, writerkey.ErrUnknownKey) {
		// The file may have gained the key since the last periodic reload.
		reloadErr := c.writerKeys.ReloadRing()
		if err = c.writerKeys.GetRing().VerifyEnvelope(path, writeID, envelope); err != nil {
			err = errors.Join(err, reloadErr)
		}
	}
	if err != nil {
		clear(combined)
		return writerkey.Envelope{}, fmt.Errorf("%w: %w at %q: %w", ErrUnavailable, ErrUnauthenticated, path, err)
	}
	return envelope, nil
}
