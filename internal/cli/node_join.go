package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/admin/maintenance"
	"github.com/wayward-custody/sharevault/internal/admin/provision"
	"github.com/wayward-custody/sharevault/internal/cluster/enrollment"
)

const maxJoinInputSize = 1 << 20

// operatorReplaceFlags are the flags of `node replace` that a provisioner may not use.
var operatorReplaceFlags = []string{
	"authority-key", "inventory", "without-majority", "accept-data-loss", "logs", "wait-healthy",
}

// classifiedError has the message of one error, and the exit code of another.
type classifiedError struct{ cause, class error }

func (e classifiedError) Error() string   { return e.cause.Error() }
func (e classifiedError) Unwrap() []error { return []error{e.cause, e.class} }

// classifyEnrollmentError gives err the exit code of its class.
func classifyEnrollmentError(err error) error {
	switch {
	case errors.Is(err, enrollment.ErrDenied), errors.Is(err, enrollment.ErrLimited):
		return classifiedError{err, client.ErrPermissionDenied}
	case errors.Is(err, enrollment.ErrConflict):
		return classifiedError{err, client.ErrConflict}
	case errors.Is(err, enrollment.ErrUnavailable):
		return classifiedError{err, client.ErrUnavailable}
	default:
		return err
	}
}

// printJoinTokens is `node replace` for a provisioner. It prints nothing unless every node has a token.
func (s nodeSelection) printJoinTokens(
	command *cobra.Command, replacement *maintenance.Replacement, lifetime time.Duration, isJSON bool,
) error {
	for _, name := range operatorReplaceFlags {
		if command.Flags().Changed(name) {
			return fmt.Errorf("%w: --%s needs an operator, but the certificate names a provisioner",
				client.ErrPermissionDenied, name)
		}
	}
	if err := maintenance.ValidateChangeID(replacement.ChangeID); err != nil {
		return err
	}
	if !replacement.IsPoweredOff {
		return fmt.Errorf("%w: power it off or disconnect it, and repeat with --powered-off", maintenance.ErrNotFenced)
	}
	type tokenResult struct {
		maintenance.Result
		Token     string    `json:"token"`
		ExpiresAt time.Time `json:"expires_at"`
	}
	var results []tokenResult
	clusterMap, text := s.collector.GetMap(), ""
	for _, node := range s.nodes {
		token, err := enrollment.CreateToken(
			command.Context(),
			s.collector.GetPool(),
			clusterMap,
			enrollment.TokenOptions{
				Node: node, ChangeID: replacement.ChangeID, Lifetime: lifetime,
				CollectorAddresses: s.operator.CollectorAddresses,
			},
		)
		if err != nil {
			return classifyEnrollmentError(err)
		}
		results = append(results, tokenResult{
			Result: maintenance.Result{
				Node: node.String(), Name: provision.GetNodeName(clusterMap, node),
				Incarnation: token.Order.Incarnation, Address: clusterMap.GetAddress(node),
			},
			Token: token.EncodeToken(), ExpiresAt: token.Order.GetExpiry().UTC(),
		})
		text += token.EncodeToken() + "\n"
	}
	return printReport(command.OutOrStdout(), isJSON, results, text)
}

func newNodeJoinCommand() *cobra.Command {
	var bundle string
	var isJSON bool
	command := &cobra.Command{
		Use:   "join [--bundle DIRECTORY] <TOKEN_FILE",
		Short: "Generate a replacement's keys on its machine, and obtain its certificate and configuration",
		Long: "Read the tokens of \"node replace\" from standard input, one per line, and write the files of their\n" +
			"nodes. The old machine is revoked before they exist. Repeat the command after exit code 4 or a crash.\n" +
			"\"install-host --join\" runs it, and starts the nodes.",
		Example: "  sharevault node join --bundle /etc/sharevault <token",
		// The default check would quote a token that was passed as an argument.
		Args: func(_ *cobra.Command, arguments []string) error {
			if len(arguments) > 0 {
				return errors.New("expected no argument; pass the join token on standard input")
			}
			return nil
		},
		RunE: func(command *cobra.Command, _ []string) error {
			tokens, err := readJoinTokens(command.InOrStdin())
			if err != nil {
				return err
			}
			var results []map[string]any
			text := ""
			for _, token := range tokens {
				name, err := provision.JoinNode(command.Context(), token, bundle)
				if err != nil {
					return classifyEnrollmentError(err)
				}
				order, configFile := &token.Order, provision.GetConfigFile(bundle, name)
				results = append(results, map[string]any{
					"node":        order.Node.String(),
					"name":        name,
					"incarnation": order.Incarnation,
					"config_file": configFile,
				})
				text += fmt.Sprintf("%s: %v; start it with an empty data directory\n", configFile, order.GetPeer())
			}
			return printReport(command.OutOrStdout(), isJSON, results, text)
		},
	}
	command.Flags().StringVar(&bundle, "bundle", "/etc/sharevault", "directory of the node's keys and configuration")
	addJSONFlag(command, &isJSON)
	return command
}

func readJoinTokens(input io.Reader) (tokens []*enrollment.Token, err error) {
	content, err := io.ReadAll(io.LimitReader(input, maxJoinInputSize))
	if err != nil {
		return nil, err
	}
	for line := range strings.FieldsSeq(string(content)) {
		token, err := enrollment.ParseToken(line)
		if err != nil {
			return nil, err
		}
		tokens = append(tokens, token)
	}
	if len(tokens) == 0 {
		return nil, errors.New("standard input has no join token")
	}
	return tokens, nil
}

func (s nodeSelection) syncJoinedNodes(
	ctx context.Context,
	directory string,
) (result maintenance.SyncResult, err error) {
	if _, err := os.Stat(filepath.Join(directory, provision.KeyDirectory)); err != nil {
		return result, fmt.Errorf("--dir: %w", err)
	}
	err = provision.RunLocked(directory, func() (err error) {
		result, err = maintenance.SyncJoinedNodes(ctx, s.collector, directory)
		return err
	})
	return result, err
}

func newNodeSyncCommand() *cobra.Command {
	var flags operatorFlags
	command := &cobra.Command{
		Use:   "sync",
		Short: "Copy the certificates of joined nodes into the cluster directory",
		Long: "Record each join in the cluster directory and its bundles, and retire the keys of the old machines.\n" +
			"Run it before you install a bundle, renew node certificates or rotate the authority.",
		Example: "  sharevault node sync --dir cluster",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return runWithNodes(&flags.clientFlags, nil, func(selection nodeSelection) error {
				result, err := selection.syncJoinedNodes(command.Context(), flags.directory)
				if err != nil {
					return err
				}
				if !result.IsComplete {
					err = fmt.Errorf("%w: too few nodes answered to find every join", client.ErrUnavailable)
				}
				return errors.Join(err, printReport(command.OutOrStdout(), flags.isJSON, result,
					fmt.Sprintf("updated %d certificates %v\n", len(result.UpdatedNames), result.UpdatedNames)))
			})
		},
	}
	flags.addFlags(command)
	return command
}
