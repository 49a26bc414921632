package cli

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/wayward-custody/sharevault/internal/admin/provision"
	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/cluster/enrollment"
	"github.com/wayward-custody/sharevault/internal/cluster/revocation"
	"github.com/wayward-custody/sharevault/internal/core/access"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/testbed/devcluster"
)

// certificateFlags are the flags of every certificate command.
type certificateFlags struct {
	clientFlags
	authorityKeyFile string
	lifetime         time.Duration
	isJSON           bool
}

func (f *certificateFlags) addFlags(command *cobra.Command) {
	f.clientFlags.addFlags(command)
	addJSONFlag(command, &f.isJSON)
	command.Flags().StringVar(&f.authorityKeyFile, "authority-key", "", "private key of the first certificate in authority_file; default: the one in --dir")
}

// loadAuthority reads no credentials of the configuration, which may have expired.
func (f *certificateFlags) loadAuthority() (*config.Client, *identity.Authority, error) {
	settings, err := config.LoadClient(f.getClientConfigFile())
	if err != nil {
		return nil, nil, err
	}
	authority, err := identity.LoadAuthority(settings.TLS.AuthorityFile, cmp.Or(f.authorityKeyFile, devcluster.GetAuthorityKeyFile(f.directory)))
	return settings, authority, err
}

func newCertificateCommand() *cobra.Command {
	command := newCommandGroup("certificate", "Issue, renew and revoke certificates",
		newCertificateIssueCommand(), newCertificateRenewCommand(), newCertificateRevokeCommand(), newCertificateRevocationsCommand())
	command.Long = "Issue and renew certificates with the authority's private key, offline. Revoke them as an operator."
	return command
}

// holderFlags select the role and rights of a new certificate.
type holderFlags struct {
	grants                []string
	isOperator, isMonitor bool
	provisionerSite       string
	dailyLimit            uint32
}

func newCertificateIssueCommand() *cobra.Command {
	var flags certificateFlags
	var holder holderFlags
	var outputDirectory string
	var mayOverwrite bool
	command := &cobra.Command{
		Use:   "issue NAME (--allow PERMISSIONS:PREFIX | --operator | --monitor | --provisioner SITE)",
		Short: "Issue a client, operator, monitor or provisioner certificate with a new key",
		Long: "Write NAME.pem, NAME.key, the configuration NAME.toml, and copies of the cluster files it needs.\n" +
			"The files work on any machine, in any directory. A running process adopts overwritten files of the\n" +
			"same NAME and role.",
		Example: "  sharevault certificate issue billing --allow read+write:accounts --allow read:shared --ttl 720h\n" +
			"  sharevault get accounts/1 --config billing.toml",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if command.Flags().Changed("daily-limit") && (holder.provisionerSite == "" || holder.dailyLimit == 0) {
				return fmt.Errorf("--daily-limit is %d, expected at least 1, with --provisioner", holder.dailyLimit)
			}
			peer, err := holder.parsePeer(arguments[0])
			if err != nil {
				return err
			}
			settings, authority, err := flags.loadAuthority()
			if err == nil && peer.Role == identity.RoleProvisioner {
				peer.JoinRights, err = holder.getJoinRights(settings.MapFile)
			}
			if err != nil {
				return err
			}
			credentials, err := authority.IssueWithLifetime(peer, flags.lifetime)
			if err != nil {
				return err
			}
			configFile, err := provision.SaveClientFiles(outputDirectory, settings, credentials, mayOverwrite)
			if err != nil {
				return err
			}
			certificate := credentials.GetSnapshot().Certificate
			expiresAt := certificate.NotAfter.Format(time.RFC3339)
			publicKey := revocation.GetPublicKey(certificate).String()
			fields := map[string]any{
				"config_file": configFile, "role": peer.Role.String(), "name": peer.Name, "expires_at": expiresAt,
				"public_key": publicKey,
			}
			text := fmt.Sprintf("%s: %v, expires at %s, public key %s", configFile, peer, expiresAt, publicKey)
			if limit := peer.JoinRights.DailyLimit; limit > 0 {
				fields["daily_limit"], text = limit, fmt.Sprintf("%s, %d joins a day", text, limit)
			}
			return printReport(command.OutOrStdout(), flags.isJSON, fields, text+"\n")
		},
	}
	flags.addFlags(command)
	set := command.Flags()
	set.DurationVar(&flags.lifetime, "ttl", identity.DefaultLifetime, "time until the certificate expires")
	set.StringArrayVar(&holder.grants, "allow", nil,
		"a client's rights, such as read+write+delete+history:app/db or read:*; repeatable")
	set.BoolVar(&holder.isOperator, "operator", false, "issue an operator certificate")
	set.BoolVar(&holder.isMonitor, "monitor", false, "issue a certificate that can only request the status of nodes")
	set.StringVar(&holder.provisionerSite, "provisioner", "",
		"issue a certificate that can only replace the dead nodes of the present groups of `SITE`")
	set.Uint32Var(&holder.dailyLimit, "daily-limit", 0,
		"joins that a provisioner's site may have in 24 hours; default: twice its groups, plus 2")
	set.StringVar(&outputDirectory, "output-directory", ".", "directory of the files")
	set.BoolVar(&mayOverwrite, "force", false, "replace existing files")
	return command
}

// parsePeer leaves the rights of a provisioner to [holderFlags.getJoinRights].
func (f *holderFlags) parsePeer(name string) (identity.Peer, error) {
	rights, err := access.ParseRights(f.grants...)
	if err != nil {
		return identity.Peer{}, err
	}
	if !filepath.IsLocal(name) || name != filepath.Base(name) || name == "." {
		return identity.Peer{}, fmt.Errorf("NAME is %q, expected a file name without a directory", name)
	}
	var roles []identity.Role
	for role, isSelected := range map[identity.Role]bool{
		identity.RoleClient: !rights.IsZero(), identity.RoleOperator: f.isOperator, identity.RoleMonitor: f.isMonitor,
		identity.RoleProvisioner: f.provisionerSite != "",
	} {
		if isSelected {
			roles = append(roles, role)
		}
	}
	if len(roles) != 1 {
		return identity.Peer{}, errors.New("expected either --allow or --operator or --monitor or --provisioner")
	}
	return identity.Peer{Role: roles[0], Name: name, Rights: rights}, nil
}

func (f *holderFlags) getJoinRights(mapFile string) (identity.JoinRights, error) {
	clusterMap, err := config.LoadMapWithAdditions(mapFile)
	if err != nil {
		return identity.JoinRights{}, err
	}
	site := slices.IndexFunc(clusterMap.Sites, func(site placement.Site) bool { return site.Name == f.provisionerSite })
	if site < 0 {
		return identity.JoinRights{}, fmt.Errorf("--provisioner is %q, expected the name of a site in %s",
			f.provisionerSite, mapFile)
	}
	groups := slices.DeleteFunc(clusterMap.ListSiteGroups(site), clusterMap.IsRemoved)
	return identity.NewJoinRights(groups, cmp.Or(f.dailyLimit, enrollment.GetDefaultDailyLimit(len(groups)))), nil
}

func newCertificateRenewCommand() *cobra.Command {
	var flags certificateFlags
	command := &cobra.Command{
		Use:   "renew FILE...",
		Short: "Extend certificates of nodes, clients, operators and HTTPS gateways",
		Long: "Replace each certificate FILE with one of the same identity, rights and key.\n" +
			"It needs no private key of the holder. Running processes adopt it within 2 s.\n" +
			"An expired certificate is renewed too.",
		Example: "  sharevault certificate renew .sharevault/keys/*.pem",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, files []string) error {
			settings, authority, err := flags.loadAuthority()
			if err != nil {
				return err
			}
			for _, file := range files {
				certificate, err := authority.RenewCertificate(settings.TLS.AuthorityFile, file, flags.lifetime)
				if err != nil {
					return err
				}
				expiresAt := certificate.NotAfter.Format(time.RFC3339)
				if err := printReport(command.OutOrStdout(), flags.isJSON, map[string]any{"file": file, "expires_at": expiresAt}, fmt.Sprintf("%s: expires at %s\n", file, expiresAt)); err != nil {
					return err
				}
			}
			return nil
		},
	}
	flags.addFlags(command)
	command.Flags().DurationVar(&flags.lifetime, "ttl", 0, "time until the certificates expire; default: the previous lifetime of each")
	return command
}
