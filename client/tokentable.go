package client

import (
	"context"
	"errors"
	"fmt"

	"sharevault/internal/access"
	"sharevault/internal/register"
	"sharevault/internal/signedtable"
)

// signRestoredTable follows each applied command. After an undelete of the token table it stores
// a new version, because gateways refuse one that they saw deleted.
func (c *Client) signRestoredTable(ctx context.Context, path string, command *register.Command) error {
	if path != access.TokenTablePath || command.Kind != register.CommandUndelete {
		return nil
	}
	const message = "the token table is restored, but running gateways refuse it until another undelete or `keys sign` succeeds"
	switch err := c.renewTableSignature(ctx); {
	case err == nil, errors.Is(err, ErrConflict), errors.Is(err, ErrNotFound):
		return nil // Otherwise a concurrent write has replaced or deleted the table.
	case errors.Is(err, ErrUnavailable), errors.Is(err, ErrIndeterminate):
		// ErrUnavailable would claim that the undelete has no effect.
		return fmt.Errorf("%w: %s: %s", ErrIndeterminate, message, err.Error())
	default:
		return fmt.Errorf("%s: %w", message, err)
	}
}

func (c *Client) renewTableSignature(ctx context.Context) error {
	secret, err := c.Get(ctx, access.TokenTablePath)
	if err != nil {
		return err
	}
	credentials := c.pool.GetCredentials()
	table, err := signedtable.Decode(credentials.GetAuthorities(), secret.Value, secret.Version, MaxSecretSize)
	if err != nil {
		return fmt.Errorf("%s is not a token table that an operator signed: %w", access.TokenTablePath, err)
	}
	value := signedtable.Encode(credentials.GetSnapshot(), table, secret.Version+1)
	if len(value) > MaxSecretSize {
		value = signedtable.EncodeCompressed(credentials.GetSnapshot(), table, secret.Version+1)
	}
	_, err = c.PutIf(ctx, access.TokenTablePath, value, Condition{Version: secret.Version, State: StateReadable})
	return err
}
