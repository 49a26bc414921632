package cli

import (
	"context"
	"errors"
	"log/slog"
	"sync"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/cluster/coordinator"
	"github.com/wayward-custody/sharevault/internal/embedded"
	"github.com/wayward-custody/sharevault/internal/redundancy/assignment"
	"github.com/wayward-custody/sharevault/internal/redundancy/delegation"
	"github.com/wayward-custody/sharevault/internal/redundancy/rebuild"
	"github.com/wayward-custody/sharevault/internal/redundancy/refresh"
)

// gatewayTasks are the background tasks that the live gateways divide among themselves.
type gatewayTasks struct {
	renewal refresh.RenewalOptions
	rebuild rebuild.WorkerOptions
}

func (g *gatewayTasks) addFlags(command *cobra.Command) {
	addMinSparesFlag(command, &g.renewal)
	command.Flags().Float64Var(&g.renewal.MaxSecretsPerSecond, "refresh-rate", refresh.GetDefaultRenewalRate(),
		refreshRateHelp)
	addRebuildBudgetFlag(command, &g.rebuild)
}

func (g *gatewayTasks) validateFlags() error {
	return errors.Join(g.renewal.Validate(), g.rebuild.Validate())
}

// runTasks runs the tasks as a worker on opened, until ctx ends. It returns an error only for invalid flags.
func (g *gatewayTasks) runTasks(ctx context.Context, opened *coordinator.Coordinator, logger *slog.Logger) error {
	if err := g.validateFlags(); err != nil {
		return err
	}
	assigned := assignment.Start(ctx, opened)
	var tasks errgroup.Group
	tasks.Go(func() error {
		opened.RunFailoverWorker(ctx, logger)
		return nil
	})
	tasks.Go(func() error { return runRefreshTasks(ctx, opened, assigned, g.renewal, logger) })
	tasks.Go(func() error { return rebuild.RunWorker(ctx, opened, assigned, g.rebuild, logger) })
	return tasks.Wait()
}

// startTasks needs valid flags. The caller must call stopTasks before it closes vault.
func (g *gatewayTasks) startTasks(ctx context.Context, vault *client.Client, logger *slog.Logger) (stopTasks func()) {
	ctx, cancel := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	limiter := embedded.ExtendClient(vault).GetLimiter()
	stopWorker := delegation.StartYieldingWorker(embedded.GetCoordinator(vault), limiter)
	g.renewal.IsOverloaded = vault.IsOverloaded
	tasks.Go(func() { cobra.CheckErr(g.runTasks(ctx, embedded.GetCoordinator(vault), logger)) })
	return func() {
		cancel()
		tasks.Wait()
		stopWorker()
	}
}
