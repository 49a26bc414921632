package client

import (
	"io"

	"github.com/wayward-custody/sharevault/internal/cluster/clienthook"
	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/cluster/coordinator"
)

// internals implements [clienthook.Internals], which documents its methods.
type internals struct{ *Client }

func init() {
	clienthook.OpenConfig = func(settings *config.Client) (io.Closer, error) { return openConfig(settings) }
	clienthook.GetInternals = func(vault io.Closer) clienthook.Internals { return internals{vault.(*Client)} }
}

func (c internals) GetCoordinator() *coordinator.Coordinator { return c.coordinator }
