package cli

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/user"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/embedded"
	"github.com/wayward-custody/sharevault/internal/gateway/accesslog"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

// bulkFlags are the flags of a command that reads or writes many secrets without a gateway.
type bulkFlags struct {
	clientFlags
	accessLogDirectory string
}

func (f *bulkFlags) addAccessLogFlag(command *cobra.Command) {
	command.Flags().StringVar(&f.accessLogDirectory, "access-log", "",
		"directory of the access records (default: access-logs, beside the message log directory)")
}

// bulkClient is a connected client that writes an access log.
type bulkClient struct {
	accesslog.Client
	vault *client.Client
	peer  identity.Peer
}

func (f *bulkFlags) openBulkClient(command *cobra.Command, settings *config.Client) (*bulkClient, error) {
	credentials, err := settings.TLS.LoadCredentials()
	if err != nil {
		return nil, err
	}
	directory := cmp.Or(f.accessLogDirectory,
		filepath.Join(filepath.Dir(settings.GetMessageLogDirectory()), "access-logs"))
	log, err := accesslog.Open(directory, 0, slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil)))
	if err != nil {
		return nil, fmt.Errorf("%w; --access-log selects another directory", err)
	}
	vault, err := embedded.OpenConfig(settings)
	if err != nil {
		return nil, errors.Join(err, log.Close())
	}
	vault.Connect(command.Context())
	peer := credentials.GetSnapshot().Peer
	origin := accesslog.Record{
		Command: strings.TrimPrefix(command.CommandPath(), command.Root().Name()+" "),
		User:    getUserName(), Certificate: peer.Name,
	}
	return &bulkClient{Client: accesslog.Client{Store: vault, Log: log, Origin: origin}, vault: vault, peer: peer}, nil
}

// Close returns an error if the access records may not be durable.
func (c *bulkClient) Close() error {
	_ = c.vault.Close() // No operation depends on it.
	return c.Log.Close()
}

// getUserName returns the user ID if it has no name, as in many containers.
func getUserName() string {
	current, err := user.Current()
	if err != nil {
		return strconv.Itoa(os.Getuid())
	}
	return current.Username
}
