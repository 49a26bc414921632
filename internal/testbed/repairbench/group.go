package repairbench

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"

	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/core/access"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/security/signing"
	"github.com/wayward-custody/sharevault/internal/testbed/devcluster/process"
)

const (
	nodeKeySuffix = ".nodekey"
	// replacedSuffix names the data directory of a member before its replacement.
	replacedSuffix = "-replaced"
)

// group is the files and processes of the members on this machine.
type group struct {
	Options
	clusterMap *placement.Map
	authority  *identity.Authority
	// writer is the client that has signed every record, and signer signs for it.
	writer *identity.Credentials
	signer *signing.Authenticator
	// seedDirectory holds the seeded stores, which no node opens.
	seedDirectory string
}

func (g *group) getPath(name string) string { return filepath.Join(g.Directory, name) }

func (g *group) getAuthorityFile() string { return filepath.Join(g.AuthorityDirectory, "ca.pem") }

// loadAuthority creates the authority unless it exists.
func (g *group) loadAuthority() (err error) {
	keyFile := filepath.Join(g.AuthorityDirectory, "ca.key")
	if g.authority, err = identity.LoadAuthority(g.getAuthorityFile(), keyFile); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if g.authority, err = identity.NewAuthority(); err != nil {
		return err
	}
	if err := os.MkdirAll(g.AuthorityDirectory, 0o700); err != nil {
		return err
	}
	return g.authority.Save(g.getAuthorityFile(), keyFile)
}

// loadWriter creates the writer's credentials beside the authority unless they exist. All machines
// need the same key, so that their records have equal signatures.
func (g *group) loadWriter() (err error) {
	certificateFile := filepath.Join(g.AuthorityDirectory, "writer.pem")
	keyFile := filepath.Join(g.AuthorityDirectory, "writer.key")
	g.writer, err = identity.LoadCredentials(g.getAuthorityFile(), certificateFile, keyFile)
	if errors.Is(err, fs.ErrNotExist) {
		peer := identity.Peer{Role: identity.RoleClient, Name: "load", Rights: access.GetFullRights()}
		if g.writer, err = g.authority.Issue(peer); err != nil {
			return err
		}
		err = g.writer.Save(certificateFile, keyFile)
	}
	g.signer = signing.NewAuthenticator(g.writer)
	return err
}

// offsetPort returns the address whose port is offset above that of address, on host unless that is empty.
func offsetPort(address, host string, offset int) (string, error) {
	ownHost, portText, err := net.SplitHostPort(address)
	if err != nil {
		return "", err
	}
	port, err := strconv.Atoi(portText)
	if err != nil {
		return "", fmt.Errorf("port of %s: %w", address, err)
	}
	return net.JoinHostPort(cmp.Or(host, ownHost), strconv.Itoa(port+offset)), nil
}

func getMemberName(member placement.MemberIndex) string { return fmt.Sprintf("node-%d", member) }

// getListenAddress avoids a machine's name, which may resolve to a loopback address on that machine.
func getListenAddress(address string) string {
	if host, port, err := net.SplitHostPort(address); err == nil && net.ParseIP(host) == nil {
		return net.JoinHostPort("0.0.0.0", port)
	}
	return address
}

func (g *group) getNodeSettings(member placement.MemberIndex) *config.Node {
	base, address := g.getPath(getMemberName(member)), getListenAddress(g.Addresses[member])
	return &config.Node{
		MapFile: g.getPath("cluster.json"), ListenAddress: address, DataDirectory: base, NodeKeyFile: base + nodeKeySuffix,
		RepairBytesPerSecond: g.BytesPerSecond * groupsPerSite,
		TLS:                  config.TLS{AuthorityFile: g.getAuthorityFile(), CertificateFile: base + ".pem", KeyFile: base + ".key"},
	}
}

// createMember writes the files of a new machine, without its data directory.
func (g *group) createMember(member placement.MemberIndex, incarnation placement.Incarnation) error {
	settings := g.getNodeSettings(member)
	credentials, err := g.authority.Issue(identity.Peer{Role: identity.RoleNode, Node: getNodeID(member), Incarnation: incarnation})
	if err = errors.Join(err, os.RemoveAll(settings.NodeKeyFile)); err != nil {
		return err
	}
	_, err = identity.CreateNodeKey(settings.NodeKeyFile)
	return errors.Join(err, credentials.Save(settings.TLS.CertificateFile, settings.TLS.KeyFile), config.Save(settings.DataDirectory+".toml", settings))
}

func getNodeID(member placement.MemberIndex) placement.NodeID {
	return placement.NodeID{Group: measuredGroup, Member: member}
}

func (g *group) getProcess(member placement.MemberIndex) process.Handle {
	base := g.getPath(getMemberName(member))
	return process.Handle{PIDFile: base + ".pid", LogFile: base + ".log"}
}

func (g *group) startMember(member placement.MemberIndex) error {
	command := exec.Command(g.Executable, "node", "--config", g.getPath(getMemberName(member))+".toml")
	if command.Env = os.Environ(); g.ProcessorCount > 0 {
		command.Env = append(command.Env, fmt.Sprintf("GOMAXPROCS=%d", g.ProcessorCount))
	}
	return g.getProcess(member).Start(command)
}

func (g *group) stopMembers() (err error) {
	for member := range g.Members.All() {
		err = errors.Join(err, g.getProcess(member).Kill())
	}
	return err
}
