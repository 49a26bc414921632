package cli

import (
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/wayward-custody/sharevault/internal/admin/keyadmin"
	"github.com/wayward-custody/sharevault/internal/admin/provision"
	"github.com/wayward-custody/sharevault/internal/cluster/revocation"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

func newCertificateRevokeCommand() *cobra.Command {
	var flags operatorFlags
	var publicKeys []string
	command := &cobra.Command{
		Use:   "revoke (FILE... | --public-key HEX)",
		Short: "Permanently revoke certificates other than those of nodes",
		Long: "Revoke the key of each certificate FILE, with all its renewals. It needs an operator\n" +
			"certificate, not the authority's key. Each node that confirms refuses the key at once and\n" +
			"closes its connections within 1 s. The other nodes learn it from their peers.\n" +
			"Exit code 4 means that a map server, or over 3 members of a group, did not confirm: repeat the command.\n" +
			"With --public-key, it also means that the key may be that of a node that does not answer.",
		Example: "  sharevault certificate revoke billing.pem",
		RunE: func(command *cobra.Command, files []string) error {
			subjects, certificates, err := parseRevocationSubjects(files, publicKeys)
			if err != nil {
				return err
			}
			return flags.runAsOperator(func(operator *keyadmin.Operator) error {
				var delivery keyadmin.Delivery
				if len(publicKeys) == 0 {
					delivery, err = operator.RevokeKeys(command.Context(), subjects...)
				} else {
					delivery, err = operator.RevokePublicKeys(command.Context(), append(certificates, loadIssuedCertificates(flags.directory)...), subjects...)
				}
				if delivery.NodeCount == 0 {
					return err
				}
				text := fmt.Sprintf("%d of %d nodes confirmed the revocation\n", delivery.NodeCount-len(delivery.UnconfirmedNodes), delivery.NodeCount)
				if len(delivery.UnconfirmedNodes) > 0 {
					text += "unconfirmed: " + strings.Join(delivery.UnconfirmedNodes, " ") + "\n"
				}
				return errors.Join(err, printReport(command.OutOrStdout(), flags.isJSON, delivery, text))
			})
		},
	}
	flags.addFlags(command)
	command.Flags().StringArrayVar(&publicKeys, "public-key", nil, "public key that \"certificate issue\" printed; repeatable")
	return command
}

// loadIssuedCertificates returns the certificates in the cluster directory, which need not exist on this host.
func loadIssuedCertificates(directory string) (certificates []*x509.Certificate) {
	keyDirectory := filepath.Join(directory, provision.KeyDirectory)
	entries, _ := os.ReadDir(keyDirectory) // After an error, entries holds those that were read.
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) != ".pem" {
			continue
		}
		if certificate, err := identity.LoadCertificate(filepath.Join(keyDirectory, entry.Name())); err == nil {
			certificates = append(certificates, certificate)
		}
	}
	return certificates
}

func parseRevocationSubjects(files, publicKeys []string) (subjects []revocation.PublicKey, certificates []*x509.Certificate, err error) {
	for _, file := range files {
		certificate, err := identity.LoadCertificate(file)
		if err != nil {
			return nil, nil, err
		}
		peer, err := identity.ParsePeer(certificate)
		if err != nil {
			return nil, nil, fmt.Errorf("%s: %w", file, err)
		}
		if !revocation.IsRevocable(peer.Role) {
			return nil, nil, fmt.Errorf("%s names %v, expected another role; replace a node to end its identity", file, peer)
		}
		subjects, certificates = append(subjects, revocation.GetPublicKey(certificate)), append(certificates, certificate)
	}
	for _, text := range publicKeys {
		subject, err := revocation.ParsePublicKey(text)
		if err != nil {
			return nil, nil, err
		}
		subjects = append(subjects, subject)
	}
	if len(subjects) == 0 {
		return nil, nil, errors.New("expected a certificate FILE or --public-key")
	}
	return subjects, certificates, nil
}

func newCertificateRevocationsCommand() *cobra.Command {
	var flags operatorFlags
	command := &cobra.Command{
		Use:     "revocations",
		Short:   "List the revoked keys and the operators that revoked them",
		Example: "  sharevault certificate revocations --json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return flags.runAsOperator(func(operator *keyadmin.Operator) error {
				type row struct {
					PublicKey revocation.PublicKey `json:"public_key"`
					RevokedBy string               `json:"revoked_by"`
				}
				orders, err := operator.ListRevocations(command.Context())
				rows := []row{}
				var text strings.Builder
				for _, order := range orders {
					signer, _ := order.VerifySigner(operator.GetAuthorities()) // ListRevocations has verified it.
					rows = append(rows, row{order.Subject, signer.Name})
					fmt.Fprintf(&text, "%v revoked by %v\n", order.Subject, signer)
				}
				return errors.Join(err, printReport(command.OutOrStdout(), flags.isJSON, rows, text.String()))
			})
		},
	}
	flags.addFlags(command)
	return command
}
