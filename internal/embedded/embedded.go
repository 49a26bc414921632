// Package embedded gives the commands of this module the parts of the client that are not public.
package embedded

import (
	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/cluster/clienthook"
	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/cluster/coordinator"
)

// Client has both the public and the internal operations of a client.
type Client struct {
	*client.Client
	clienthook.Internals
}

// OpenConfig is [client.Open] for a configuration that is already loaded.
func OpenConfig(settings *config.Client) (*client.Client, error) {
	opened, err := clienthook.OpenConfig(settings)
	if err != nil {
		return nil, err
	}
	return opened.(*client.Client), nil
}

// ExtendClient returns vault with its internal operations.
func ExtendClient(vault *client.Client) Client { return Client{vault, clienthook.GetInternals(vault)} }

// GetCoordinator returns the coordinator of vault.
func GetCoordinator(vault *client.Client) *coordinator.Coordinator {
	return clienthook.GetInternals(vault).GetCoordinator()
}
