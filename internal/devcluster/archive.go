package devcluster

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"sharevault/internal/audit"
	"sharevault/internal/identity"
	"sharevault/internal/msglog"
	"sharevault/internal/provision"
)

// archiveDirectory stands in for storage that outlives the disk of a node.
const archiveDirectory = "archive"

func (c *Cluster) getMessageLogDirectory(node Node) string {
	return filepath.Join(c.GetDataDirectory(node), msglog.NodeDirectoryName)
}

// declareLogEnd signs, as the operator, where the message log of a killed node ends.
// Otherwise the audit cannot distinguish that end from a truncation.
func (c *Cluster) declareLogEnd(node Node) error {
	if _, err := os.Stat(c.getMessageLogDirectory(node)); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	operator, err := provision.GetTLSFiles(c.directory, provision.OperatorName).LoadCredentials()
	if err == nil {
		_, err = audit.Declare(audit.Declaration{
			Subject: identity.Peer{Role: identity.RoleNode, Node: c.GetNodeID(node)}, Operator: operator,
			LogDirectories: []string{c.getMessageLogDirectory(node)}, OutputDirectory: c.getPath(archiveDirectory, newNode(node).getName()),
		})
	}
	if err != nil {
		return fmt.Errorf("declare the end of the message log of %s: %w", NewNodeTarget(node), err)
	}
	return nil
}

// archiveMessageLog moves the message log of a killed node out of its data directory.
func (c *Cluster) archiveMessageLog(node Node) error {
	if err := c.declareLogEnd(node); err != nil {
		return err
	}
	destination := c.getPath(archiveDirectory, newNode(node).getName(), strconv.FormatInt(time.Now().UnixMicro(), 10))
	if err := os.Rename(c.getMessageLogDirectory(node), destination); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
