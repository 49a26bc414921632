package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/wayward-custody/sharevault/internal/core/access"
	"github.com/wayward-custody/sharevault/internal/gateway/login"
	"github.com/wayward-custody/sharevault/internal/gateway/token"
)

const (
	defaultRoleTTL    = time.Hour
	defaultRoleMaxTTL = 24 * time.Hour
)

func newRoleCommand() *cobra.Command {
	command := newCommandGroup("role", "Let services log in by AppRole, JWT or certificate",
		newRoleSetCommand(), newRoleListCommand(),
		newRoleChangeCommand("delete NAME", "Delete a role, with its tokens and secret IDs",
			"sharevault role delete billing", "deleted the role", login.Admin.DeleteRole),
		newRoleChangeCommand("revoke-tokens NAME", "Revoke all tokens of a role, which can log in again",
			"sharevault role revoke-tokens billing", "revoked the tokens of the role", login.Admin.RevokeRoleTokens),
		newCommandGroup("secret-id", "Create, revoke and list the secret IDs of an AppRole",
			newSecretIDCreateCommand(), newSecretIDListCommand(),
			newRoleChangeCommand("revoke ACCESSOR", "Revoke a secret ID, and the tokens that it has obtained",
				`sharevault role secret-id revoke "$accessor"`, "revoked the secret ID", login.Admin.RevokeSecretID)))
	command.Long = "Manage the roles at which services log in to gateways. Changes need an operator certificate."
	return command
}

// roleAction runs a role command, and returns its report as a JSON value and as text.
type roleAction func(ctx context.Context, admin login.Admin, arguments []string) (report any, text string, err error)

// setRoleAction gives command the flags of every role command, and makes it run action.
func setRoleAction(command *cobra.Command, action roleAction) *cobra.Command {
	var flags tokenFlags
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return flags.runAsOperator(command.Context(), func(ctx context.Context, registry token.Registry) error {
			report, text, err := action(ctx, login.Admin{Registry: registry}, arguments)
			if err != nil {
				return err
			}
			return printReport(command.OutOrStdout(), flags.isJSON, report, text)
		})
	}
	flags.addFlags(command)
	return command
}

func newRoleChangeCommand(
	use, summary, example, confirmation string, change func(login.Admin, context.Context, string) error,
) *cobra.Command {
	command := &cobra.Command{
		Use: use, Short: summary, Example: "  " + example, Args: cobra.ExactArgs(1),
		Long: fmt.Sprintf("%s.\nGateways apply that after about %v, and at the latest after token_max_age_seconds.",
			summary, token.RefreshInterval) + exitCodeHelp,
	}
	return setRoleAction(command, func(ctx context.Context, admin login.Admin, arguments []string) (any, string, error) {
		return struct{}{}, confirmation + "\n", change(admin, ctx, arguments[0])
	})
}

// roleFlags are the flags of `role set`.
type roleFlags struct {
	grantFlags
	role           login.Role
	totalRateLimit uint32
	keyFiles       []string
	authorityFile  string
}

func (f *roleFlags) addFlags(command *cobra.Command) {
	f.grantFlags.addFlags(command)
	flags, role := command.Flags(), &f.role
	flags.StringVar((*string)(&role.Method), "method", "", "approle, jwt (also for Kubernetes) or cert")
	flags.DurationVar(&role.TTL, "ttl", defaultRoleTTL, "lifetime of a token without a renewal")
	flags.DurationVar(&role.MaxTTL, "max-ttl", defaultRoleMaxTTL, "longest lifetime of a token, from its login")
	flags.Uint32Var(&f.totalRateLimit, "total-rate-limit", 0,
		"requests per second that each gateway admits for all logins and tokens of the role (default: no limit)")
	flags.StringArrayVar(&role.Subjects, "subject", nil,
		`jwt: accepted "sub"; cert: accepted common or DNS name, email address (with "@") or URI (with ":"); "*" is a wildcard; repeatable`)
	flags.StringVar(&f.authorityFile, "authority-file", "",
		"cert: PEM authorities of the clients; jwt: those of --jwks-url (default: the gateway host's)")
	flags.StringVar(&role.Issuer, "issuer", "", `jwt: required "iss"`)
	flags.StringArrayVar(&role.Audiences, "audience", nil, `jwt: accepted "aud"; repeatable`)
	flags.StringArrayVar(&role.Claims, "claim", nil, "jwt: required claim, as NAME=PATTERN; repeatable")
	flags.StringArrayVar(&f.keyFiles, "public-key-file", nil, "jwt: JSON Web Key Set or PEM public keys; repeatable")
	flags.StringVar(&role.KeySetURL, "jwks-url", "", "jwt: HTTPS URL from which gateways fetch the keys")
	cobra.CheckErr(command.MarkFlagRequired("method"))
}

// completeRole fills the fields of f.role that no flag sets directly.
func (f *roleFlags) completeRole(command *cobra.Command, name string) (err error) {
	role := &f.role
	if role.Rights, role.Limits, err = f.parseFlags(); err != nil {
		return err
	}
	role.Name, role.Limits.TotalRateLimit = name, f.totalRateLimit
	if !command.Flags().Changed("ttl") {
		role.TTL = min(role.TTL, role.MaxTTL)
	} else if !command.Flags().Changed("max-ttl") {
		role.MaxTTL = max(role.TTL, role.MaxTTL)
	}
	if f.authorityFile != "" {
		if role.Authorities, err = readAuthorityFile(f.authorityFile); err != nil {
			return err
		}
	}
	var keyContents [][]byte
	for _, file := range f.keyFiles {
		content, err := os.ReadFile(file)
		if err != nil {
			return err
		}
		keyContents = append(keyContents, content)
	}
	if len(keyContents) > 0 {
		if role.KeySet, err = login.ConvertKeys(keyContents...); err != nil {
			return fmt.Errorf("--public-key-file: %w", err)
		}
	}
	return role.ValidateFields()
}

func readAuthorityFile(file string) ([]byte, error) {
	content, err := os.ReadFile(file)
	if err != nil {
		return nil, err
	}
	if content, err = login.ConvertAuthorities(content); err != nil {
		return nil, fmt.Errorf("--authority-file: %w", err)
	}
	return content, nil
}

func newRoleSetCommand() *cobra.Command {
	var flags roleFlags
	command := &cobra.Command{
		Use:   "set NAME --method METHOD --allow PERMISSIONS:PREFIX",
		Short: "Create a role, or replace all its settings",
		Long: "Create a role, or replace all its settings, and print its role ID. New rights and\n" +
			"limits also apply to its existing tokens. NAME appears in access logs." + exitCodeHelp,
		Example: "  sharevault role set billing --method approle --allow read:accounts\n" +
			"  sharevault role set web --method jwt --allow read:web --public-key-file jwks.json \\\n" +
			"    --issuer https://kubernetes.default.svc --audience sharevault --subject system:serviceaccount:shop:web",
		Args: cobra.ExactArgs(1),
		PreRunE: func(command *cobra.Command, arguments []string) error {
			return flags.completeRole(command, arguments[0])
		},
	}
	flags.addFlags(command)
	return setRoleAction(command, func(ctx context.Context, admin login.Admin, _ []string) (any, string, error) {
		role, err := admin.SetRole(ctx, flags.role)
		return describeRole(&role), role.ID.String() + "\n", err
	})
}

// roleReport is the JSON form of a role.
type roleReport struct {
	Name          string        `json:"name"`
	RoleID        string        `json:"role_id"`
	Method        login.Method  `json:"method"`
	Rights        access.Rights `json:"rights"`
	TTLSeconds    float64       `json:"ttl_seconds"`
	MaxTTLSeconds float64       `json:"max_ttl_seconds"`
	token.Limits
	Subjects    []string        `json:"subjects,omitempty"`
	Authorities string          `json:"authorities,omitempty"`
	Issuer      string          `json:"issuer,omitempty"`
	Audiences   []string        `json:"audiences,omitempty"`
	Claims      []string        `json:"claims,omitempty"`
	KeySet      json.RawMessage `json:"jwks,omitempty"`
	KeySetURL   string          `json:"jwks_url,omitempty"`
}

func describeRole(role *login.Role) roleReport {
	return roleReport{
		Name: role.Name, RoleID: role.ID.String(), Method: role.Method, Rights: role.Rights, Limits: role.Limits,
		TTLSeconds: role.TTL.Seconds(), MaxTTLSeconds: role.MaxTTL.Seconds(), Subjects: role.Subjects,
		Authorities: string(role.Authorities), Issuer: role.Issuer, Audiences: role.Audiences, Claims: role.Claims,
		KeySet: role.KeySet, KeySetURL: role.KeySetURL,
	}
}

func newRoleListCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "list", Short: "List the roles; --json has all settings", Args: cobra.NoArgs,
		Example: "  sharevault role list --json",
	}
	return setRoleAction(command, func(ctx context.Context, admin login.Admin, _ []string) (any, string, error) {
		roles, err := admin.ListRoles(ctx)
		reports := []roleReport{}
		var text strings.Builder
		fmt.Fprintln(&text, "NAME\tMETHOD\tROLE ID\tTTL\tMAX TTL\tRIGHTS\tLIMITS")
		for _, role := range roles {
			reports = append(reports, describeRole(role))
			fmt.Fprintf(&text, "%s\t%s\t%v\t%v\t%v\t%v\t%s\n",
				role.Name, role.Method, role.ID, role.TTL, role.MaxTTL, role.Rights, formatLimits(role.Limits))
		}
		return reports, formatTable(text.String()), err
	})
}

func newSecretIDCreateCommand() *cobra.Command {
	var lifetime time.Duration
	command := &cobra.Command{
		Use: "create ROLE", Short: "Create a secret ID and print it once", Args: cobra.ExactArgs(1),
		Long: "Create a secret ID, which can log in any number of times until it expires. It goes\n" +
			"to standard output and its accessor to standard error." + exitCodeHelp,
		Example: "  sharevault role secret-id create billing > secret-id",
	}
	command.Flags().DurationVar(&lifetime, "ttl", defaultTokenLifetime, "lifetime of the secret ID; 0 means never")
	return setRoleAction(command, func(ctx context.Context, admin login.Admin, arguments []string) (any, string, error) {
		text, created, err := admin.CreateSecretID(ctx, arguments[0], lifetime)
		if isJSON, _ := command.Flags().GetBool("json"); err == nil && !isJSON {
			fmt.Fprintf(command.ErrOrStderr(), "created a secret ID of role %s, accessor %s, expires %s\n",
				created.RoleName, created.Accessor, formatExpiryTime(created.ExpiresAt))
		}
		return struct {
			Text string `json:"secret_id"`
			login.SecretID
		}{text, created}, text + "\n", err
	})
}

func newSecretIDListCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "list ROLE", Short: "List the secret IDs that can log in", Args: cobra.ExactArgs(1),
		Example: "  sharevault role secret-id list billing",
	}
	return setRoleAction(command, func(ctx context.Context, admin login.Admin, arguments []string) (any, string, error) {
		secretIDs, err := admin.ListSecretIDs(ctx, arguments[0])
		var text strings.Builder
		fmt.Fprintln(&text, "ACCESSOR\tCREATED\tEXPIRES")
		for _, secretID := range secretIDs {
			fmt.Fprintf(&text, "%s\t%s\t%s\n",
				secretID.Accessor, secretID.CreatedAt.Format(time.RFC3339), formatExpiryTime(secretID.ExpiresAt))
		}
		return append([]login.SecretID{}, secretIDs...), formatTable(text.String()), err
	})
}
