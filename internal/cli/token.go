package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/core/access"
	"github.com/wayward-custody/sharevault/internal/embedded"
	"github.com/wayward-custody/sharevault/internal/gateway/login"
	"github.com/wayward-custody/sharevault/internal/gateway/token"
)

const defaultTokenLifetime = 30 * 24 * time.Hour

// tokenFlags are the flags of every token command.
type tokenFlags struct {
	operationFlags
	isJSON bool
}

func (f *tokenFlags) addFlags(command *cobra.Command) {
	f.operationFlags.addFlags(command)
	addJSONFlag(command, &f.isJSON)
}

func (f *tokenFlags) runAsOperator(ctx context.Context, operation func(context.Context, token.Registry) error) error {
	f.configFile = f.getOperatorConfigFile()
	return f.runOperation(ctx, func(ctx context.Context, vault *client.Client) error {
		registry, err := token.LoadRegistry(embedded.ExtendClient(vault), f.configFile)
		if err != nil {
			return err
		}
		return operation(ctx, registry)
	})
}

// grantFlags are the flags that a token and a role have in common.
type grantFlags struct {
	grants, boundCIDRs []string
	rateLimit          uint32
}

func (f *grantFlags) addFlags(command *cobra.Command) {
	command.Flags().StringArrayVar(&f.grants, "allow", nil,
		`grant, such as read+write+delete+history:app/db; the prefix "*" covers all paths; repeatable`)
	command.Flags().StringSliceVar(&f.boundCIDRs, "bound-cidr", nil,
		"network from which requests may come, such as 192.0.2.0/24; repeatable (default: any)")
	command.Flags().Uint32Var(&f.rateLimit, "rate-limit", 0,
		"requests per second that each gateway admits for one token (default: no limit)")
	cobra.CheckErr(command.MarkFlagRequired("allow"))
}

func (f *grantFlags) parseFlags() (rights access.Rights, limits token.Limits, err error) {
	if rights, err = access.ParseRights(f.grants...); err != nil {
		return rights, limits, err
	}
	limits.RateLimit = f.rateLimit
	limits.BoundCIDRs, err = token.ParseCIDRs(f.boundCIDRs)
	return rights, limits, err
}

func newTokenCommand() *cobra.Command {
	command := newCommandGroup("token", "Create, revoke and list gateway tokens",
		newTokenCreateCommand(), newTokenRevokeCommand(), newTokenListCommand())
	command.Long = "Manage the tokens that gateways accept. Changes need an operator certificate."
	return command
}

func newTokenCreateCommand() *cobra.Command {
	var flags tokenFlags
	var grant grantFlags
	var lifetime time.Duration
	command := &cobra.Command{
		Use:   "create NAME --allow PERMISSIONS:PREFIX",
		Short: "Create a token and print it once",
		Long: "Create a token that every gateway accepts at once. The token goes to standard\n" +
			"output and its accessor to standard error. NAME appears in access logs." + exitCodeHelp,
		Example: "  VAULT_TOKEN=$(sharevault token create billing --allow read+write:accounts --allow read:shared --ttl 24h)",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			rights, limits, err := grant.parseFlags()
			if err != nil {
				return err
			}
			return flags.runAsOperator(command.Context(), func(ctx context.Context, registry token.Registry) error {
				text, record, err := registry.CreateLimitedToken(ctx, arguments[0], rights, lifetime, limits)
				if err != nil {
					return err
				}
				if flags.isJSON {
					return json.NewEncoder(command.OutOrStdout()).Encode(struct {
						Token string `json:"token"`
						token.Record
					}{text, record})
				}
				fmt.Fprintf(command.ErrOrStderr(), "created token %s, accessor %s, expires %s\n",
					record.Name, record.Accessor, formatExpiryTime(record.ExpiresAt))
				_, err = fmt.Fprintln(command.OutOrStdout(), text)
				return err
			})
		},
	}
	flags.addFlags(command)
	grant.addFlags(command)
	command.Flags().DurationVar(&lifetime, "ttl", defaultTokenLifetime, "time until the token expires; 0 means never")
	return command
}

func newTokenRevokeCommand() *cobra.Command {
	var flags tokenFlags
	var revokesAll bool
	command := &cobra.Command{
		Use:   "revoke {ACCESSOR | --all}",
		Short: "Revoke a token, or all tokens",
		Long: fmt.Sprintf("Revoke the token of ACCESSOR, which `token list` and the access log show. Gateways\n"+
			"refuse it after about %v, and at the latest after token_max_age_seconds (default %v).", token.RefreshInterval, token.DefaultMaxAge) + exitCodeHelp,
		Example: "  sharevault token list\n  sharevault token revoke \"$accessor\"",
		Args: func(command *cobra.Command, arguments []string) error {
			if revokesAll && len(arguments) > 0 {
				return errors.New("--all takes no ACCESSOR")
			} else if revokesAll {
				return nil
			}
			return cobra.ExactArgs(1)(command, arguments)
		},
		RunE: func(command *cobra.Command, arguments []string) error {
			return flags.runAsOperator(command.Context(), func(ctx context.Context, registry token.Registry) error {
				if revokesAll {
					if err := registry.RevokeAllTokens(ctx); err != nil {
						return err
					}
					return printReport(command.OutOrStdout(), flags.isJSON, struct{}{}, "revoked all tokens\n")
				}
				if accessor := arguments[0]; login.IsAccessor(accessor) {
					if err := (login.Admin{Registry: registry}).RevokeToken(ctx, accessor); err != nil {
						return err
					}
					return printReport(command.OutOrStdout(), flags.isJSON, map[string]string{"accessor": accessor},
						fmt.Sprintf("revoked login token, accessor %s\n", accessor))
				}
				record, err := registry.RevokeToken(ctx, arguments[0])
				if err != nil {
					return err
				}
				return printReport(command.OutOrStdout(), flags.isJSON, record, fmt.Sprintf("revoked token %s, accessor %s\n", record.Name, record.Accessor))
			})
		},
	}
	flags.addFlags(command)
	command.Flags().BoolVar(&revokesAll, "all", false, "revoke every token, including those from logins")
	return command
}

func newTokenListCommand() *cobra.Command {
	var flags tokenFlags
	command := &cobra.Command{
		Use:     "list",
		Short:   "List the tokens from `token create` that have not expired",
		Example: "  sharevault token list --json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return flags.runAsOperator(command.Context(), func(ctx context.Context, registry token.Registry) error {
				records, err := registry.ListTokens(ctx)
				if err != nil {
					return err
				}
				return printReport(command.OutOrStdout(), flags.isJSON, append([]token.Record{}, records...), formatTokens(records))
			})
		},
	}
	flags.addFlags(command)
	return command
}

func formatTokens(records []token.Record) string {
	var text strings.Builder
	fmt.Fprintln(&text, "ACCESSOR\tNAME\tEXPIRES\tRIGHTS\tLIMITS")
	for _, record := range records {
		fmt.Fprintf(&text, "%s\t%s\t%s\t%v\t%s\n",
			record.Accessor, record.Name, formatExpiryTime(record.ExpiresAt), record.Rights, formatLimits(record.Limits))
	}
	return formatTable(text.String())
}

func formatExpiryTime(expiresAt time.Time) string {
	if expiresAt.IsZero() {
		return "never"
	}
	return expiresAt.Format(time.RFC3339)
}

func formatLimits(limits token.Limits) string {
	var parts []string
	if limits.RateLimit != 0 {
		parts = append(parts, fmt.Sprintf("%d/s", limits.RateLimit))
	}
	if limits.TotalRateLimit != 0 {
		parts = append(parts, fmt.Sprintf("total:%d/s", limits.TotalRateLimit))
	}
	for _, prefix := range limits.BoundCIDRs {
		parts = append(parts, prefix.String())
	}
	return cmp.Or(strings.Join(parts, ","), "none")
}
