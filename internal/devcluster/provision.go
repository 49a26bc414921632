package devcluster

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"sharevault/internal/access"
	"sharevault/internal/atomicfile"
	"sharevault/internal/config"
	"sharevault/internal/identity"
	"sharevault/internal/placement"
	"sharevault/internal/topology"
	"sharevault/internal/writerkey"
)

// ownedEntries are the names that a cluster creates in its directory.
var ownedEntries = []string{
	mapFile, topologyFile, authorityFile, tokenFile, clientFile, operatorFile,
	configDirectory, keyDirectory, dataDirectory, logDirectory, runDirectory, snapshotRoot, archiveDirectory, config.DefaultMessageLogDirectory,
}

// Base names of the credentials that belong to no server.
const (
	clientName   = "client"
	operatorName = "operator"
)

// GetAuthorityKeyFile returns the authority's private key in the cluster directory.
func GetAuthorityKeyFile(directory string) string { return filepath.Join(directory, authorityKeyFile) }

// createFiles writes all files of a new cluster except settingsFile. It leaves
// none of them after an error.
func (c *Cluster) createFiles(sites *topology.Topology, initializeDataDirectory func(string) error) (err error) {
	for _, entry := range ownedEntries {
		if _, err := os.Lstat(c.getPath(entry)); err == nil {
			return fmt.Errorf("%s exists, but %s does not; use an empty directory for a new cluster", c.getPath(entry), settingsFile)
		}
	}
	defer func() {
		if err != nil {
			for _, entry := range ownedEntries {
				err = errors.Join(err, os.RemoveAll(c.getPath(entry)))
			}
		}
	}()
	authority, err := identity.NewAuthority()
	if err != nil {
		return err
	}
	err = errors.Join(
		os.Mkdir(c.getPath(logDirectory), 0o700),
		os.Mkdir(c.getPath(runDirectory), 0o700),
		authority.Save(c.getPath(authorityFile), c.getPath(authorityKeyFile)),
		writerkey.CreateRing(c.getPath(writerKeyFile)),
		c.createMap(sites.Sites),
		c.createClients(authority),
	)
	if err == nil && c.settings.UseNamespaces {
		c.topology = sites
		err = writeJSON(c.getPath(topologyFile), sites)
	}
	if err != nil {
		return err
	}
	return runInParallel(c.listAllServers(), func(s server) error {
		if s.isGateway {
			return c.createGateway(authority, s)
		}
		if s.isMapServer {
			return errors.Join(
				c.issueCertificate(authority, identity.Peer{Role: identity.RoleMapServer, Name: s.getName()}, s.getName()),
				config.Save(c.getConfigFile(s), config.MapServer{
					ListenAddress: c.getListenAddress(s).String(), DataDirectory: filepath.Join("..", dataDirectory, s.getName()), TLS: getTLSFiles("..", s.getName()),
				}))
		}
		return c.createNode(authority, s, initializeDataDirectory)
	})
}

func (c *Cluster) createMap(sites []placement.Site) error {
	groups := make([]placement.Group, c.settings.SiteCount*c.settings.GroupsPerSite)
	for _, node := range c.ListNodes() {
		group := &groups[c.GetNodeID(node).Group]
		group.Site = node.Site
		group.Addresses[node.Member] = c.getListenAddress(newNode(node)).String()
	}
	salt := make([]byte, placement.SaltSize)
	rand.Read(salt)
	clusterMap, err := placement.NewMap(salt, sites, groups)
	if err != nil {
		return err
	}
	return config.SaveMap(c.getPath(mapFile), clusterMap)
}

func (c *Cluster) createClients(authority *identity.Authority) error {
	err := errors.Join(
		c.issueCertificate(authority, identity.Peer{Role: identity.RoleClient, Name: clientName, Rights: access.GetFullRights()}, clientName),
		c.issueCertificate(authority, identity.Peer{Role: identity.RoleOperator, Name: operatorName}, operatorName),
		config.Save(c.GetClientConfigFile(), c.newClientConfig(".", clientName, "")),
		config.Save(c.GetOperatorConfigFile(), c.newClientConfig(".", operatorName, "")),
	)
	for site := range c.settings.SiteCount {
		siteClient := c.newClientConfig("..", clientName, c.settings.Block.GetSiteClientAddress(site).String())
		err = errors.Join(err, config.Save(c.GetSiteClientConfigFile(site), siteClient))
	}
	return err
}

// newClientConfig returns a configuration for a file from which root is the
// relative path of the cluster directory. Relative paths let the directory move.
func (c *Cluster) newClientConfig(root, credentialsName, sourceAddress string) config.Client {
	client := config.Client{
		MapFile:       filepath.Join(root, mapFile),
		WriterKeyFile: filepath.Join(root, writerKeyFile),
		SourceAddress: sourceAddress,
		TLS:           getTLSFiles(root, credentialsName),
	}
	for site := range mapServerCount {
		client.MapServiceAddresses = append(client.MapServiceAddresses, c.getListenAddress(newMapServer(site)).String())
	}
	if !c.settings.UseNamespaces {
		client.PartitionFile = filepath.Join(root, partitionFile)
	}
	return client
}

func getTLSFiles(root, name string) config.TLS {
	return config.TLS{
		AuthorityFile:   filepath.Join(root, authorityFile),
		CertificateFile: filepath.Join(root, keyDirectory, name+".pem"),
		KeyFile:         filepath.Join(root, keyDirectory, name+".key"),
	}
}

func getNodeKeyFile(root string, s server) string {
	return filepath.Join(root, keyDirectory, s.getName()+".nodekey")
}

func (c *Cluster) getConfigFile(s server) string {
	return c.getPath(configDirectory, s.getName()+".toml")
}

func (c *Cluster) issueCertificate(authority *identity.Authority, peer identity.Peer, name string) error {
	credentials, err := authority.Issue(peer)
	if err != nil {
		return err
	}
	files := getTLSFiles(c.directory, name)
	return credentials.Save(files.CertificateFile, files.KeyFile)
}

func (c *Cluster) createGateway(authority *identity.Authority, s server) error {
	address := c.getListenAddress(s)
	certificate, key, err := authority.IssueHTTPS([]string{address.Addr().String()})
	if err != nil {
		return err
	}
	httpsName := s.getName() + "-https"
	absoluteFiles, relativeFiles := getTLSFiles(c.directory, httpsName), getTLSFiles("..", httpsName)
	return errors.Join(
		atomicfile.Write(absoluteFiles.CertificateFile, certificate),
		atomicfile.Write(absoluteFiles.KeyFile, key),
		c.issueCertificate(authority, identity.Peer{Role: identity.RoleClient, Name: s.getName(), Rights: access.GetFullRights()}, s.getName()),
		config.Save(c.getConfigFile(s), config.Gateway{
			ListenAddress:        address.String(),
			HTTPSCertificateFile: relativeFiles.CertificateFile,
			HTTPSKeyFile:         relativeFiles.KeyFile,
			AccessLogDirectory:   filepath.Join("..", logDirectory, s.getName()+"-access"),
			Client:               c.newClientConfig("..", s.getName(), address.Addr().String()),
		}),
	)
}

func (c *Cluster) createNode(authority *identity.Authority, s server, initializeDataDirectory func(string) error) error {
	address := c.getListenAddress(s)
	client := c.newClientConfig("..", s.getName(), address.Addr().String())
	return errors.Join(
		c.createNodeIdentity(authority, s, 1),
		os.MkdirAll(c.GetDataDirectory(s.Node), 0o700),
		initializeDataDirectory(c.GetDataDirectory(s.Node)),
		config.Save(c.getConfigFile(s), config.Node{
			MapFile:       client.MapFile,
			ListenAddress: address.String(),
			DataDirectory: filepath.Join("..", dataDirectory, s.getName()),
			NodeKeyFile:   getNodeKeyFile("..", s),
			SourceAddress: client.SourceAddress,
			PartitionFile: client.PartitionFile,
			TLS:           client.TLS,
		}),
	)
}

// createNodeIdentity writes a new node key and certificate for s.
func (c *Cluster) createNodeIdentity(authority *identity.Authority, s server, incarnation placement.Incarnation) error {
	keyFile := getNodeKeyFile(c.directory, s)
	if err := os.RemoveAll(keyFile); err != nil {
		return err
	}
	if _, err := identity.CreateNodeKey(keyFile); err != nil {
		return err
	}
	peer := identity.Peer{Role: identity.RoleNode, Node: c.GetNodeID(s.Node), Incarnation: incarnation}
	return c.issueCertificate(authority, peer, s.getName())
}

// renewNodeIdentity gives s the identity of the next machine in its position.
func (c *Cluster) renewNodeIdentity(s server) error {
	authority, err := identity.LoadAuthority(c.getPath(authorityFile), c.getPath(authorityKeyFile))
	if err != nil {
		return err
	}
	credentials, err := getTLSFiles(c.directory, s.getName()).LoadCredentials()
	if err != nil {
		return err
	}
	return c.createNodeIdentity(authority, s, credentials.GetPeer().Incarnation+1)
}

func writeJSON(file string, value any) error {
	content, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return atomicfile.Write(file, append(content, '\n'))
}
