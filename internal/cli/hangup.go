package cli

import (
	"context"
	"os/signal"
	"syscall"
)

// notifyOnHangup returns a context that SIGHUP cancels, so that a command can remove its
// temporary files. A signal that nohup has disabled stays disabled.
func notifyOnHangup(ctx context.Context) (context.Context, context.CancelFunc) {
	if signal.Ignored(syscall.SIGHUP) {
		return context.WithCancel(ctx)
	}
	return signal.NotifyContext(ctx, syscall.SIGHUP)
}
