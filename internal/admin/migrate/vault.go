package migrate

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/cluster/bulk"
)

const (
	// vaultPageSize is the limit of a LIST. Vault ignores it; OpenBao and the gateway apply it.
	vaultPageSize = 10_000
	// maxListSize and maxReadSize bound a response in bytes. Vault returns a whole directory.
	maxListSize = 4 << 30
	maxReadSize = 2 * maxRecordSize
)

var errPageLimit = errors.New("the policy of VAULT_TOKEN has a pagination_limit, so a filter of its listings can end a directory " +
	"undetectably; use a token without that limit, or accept that with --drop-metadata " + MetadataUnlistedKeys)

// VaultOptions names a KV version 2 mount of a Vault or OpenBao server.
type VaultOptions struct {
	Limits
	Address, Token, Namespace string
	TLS                       *tls.Config
	// AllowsPlaintext permits an http address on another host.
	AllowsPlaintext bool
	// Location is the mount, optionally followed by a directory in it.
	Location  string
	Selection Selection
	Shard     bulk.Shard
	// KeepsVersions adds the earlier versions to each record.
	KeepsVersions bool
	// DroppedMetadata names the settings whose loss the operator accepts.
	DroppedMetadata []string
	// OnThrottle, if set, receives the requests per second after the server has blocked the import.
	OnThrottle func(rate float64)
}

// VaultSource reads the latest version of each secret of a mount. The paths of
// its records are relative to the mount.
type VaultSource struct {
	options    VaultOptions
	connection *vaultConnection
	// mount ends in "/". directory does too, unless it is empty.
	mount, directory string
	mountID          string
	mountLosses      []string
	// mountVersionLimit is the mount's max_versions, or 0.
	mountVersionLimit int
	// uncheckedCount counts the refused reads of settings, and historyCount the secrets above version 1.
	uncheckedCount, historyCount atomic.Int64
	// hasPageLimit is true once a policy has refused vaultPageSize.
	hasPageLimit atomic.Bool
	// probePath is the URL path of the latest secret that was read, or that of the mount's lookup.
	probePath atomic.Pointer[string]
}

// OpenVaultSource checks that options.Location is in a KV version 2 mount, and that
// the mount has no setting that would be lost unconfirmed.
func OpenVaultSource(ctx context.Context, options VaultOptions) (*VaultSource, error) {
	connection, err := newVaultConnection(&options)
	if err != nil {
		return nil, err
	}
	source := &VaultSource{options: options, connection: connection}
	return source, source.inspectMount(ctx)
}

func (s *VaultSource) inspectMount(ctx context.Context) error {
	location, err := client.ParsePrefix(strings.TrimPrefix(s.options.Location, "/"))
	if err != nil {
		return fmt.Errorf("mount: %w", err)
	}
	var mount struct {
		Path, Type, UUID string
		Options          struct{ Version string }
	}
	s.probePath.Store(new("sys/internal/ui/mounts/" + strings.TrimSuffix(location, "/")))
	_, err = s.connection.getData(ctx, *s.probePath.Load(), nil, maxReadSize, &mount)
	if err != nil {
		return fmt.Errorf("look up the mount of %q, which must exist and be readable with VAULT_TOKEN: %w",
			s.options.Location, err)
	}
	// Like the vault command, this ignores the type, which may be "kv", "generic" or the name of a plugin.
	if mount.Options.Version != "2" || !strings.HasPrefix(location, mount.Path) {
		return fmt.Errorf("%q is not in a KV version 2 mount (type %q, version %q)", s.options.Location, mount.Type,
			mount.Options.Version)
	}
	s.mount, s.directory, s.mountID = mount.Path, location[len(mount.Path):], mount.UUID
	settings, err := retryOperation(ctx, s.options.RetryTimeout, func() (*vaultSettings, error) {
		return s.readSettings(ctx, s.mount+"config")
	})
	if err == nil && settings != nil {
		s.mountLosses, err = s.checkLosses(settings.listLosses("", settings.IsCASRequired))
		s.mountVersionLimit = settings.MaxVersions
	}
	if err != nil {
		return fmt.Errorf("mount %q: %w", s.mount, err)
	}
	return nil
}

// GetMountID returns the UUID of the mount. It is empty if the server is a gateway.
func (s *VaultSource) GetMountID() string { return s.mountID }

// vaultWalk is one pass over the selected paths above lastPath.
type vaultWalk struct {
	*VaultSource
	matcher  *pathMatcher
	shard    bulk.Shard
	lastPath string
	emit     func(Record) error
}

// ReadRecords is a [Source]. Its records are in byte order of their paths. Only a pass from
// the start checks that each selection matches.
func (s *VaultSource) ReadRecords(ctx context.Context, start Position, emit func(Record) error) error {
	walk := vaultWalk{s, s.options.Selection.newMatcher(), s.options.Shard, start.LastPath, emit}
	keyCount, err := walk.readDirectory(ctx, s.directory)
	switch {
	case err != nil:
		return err
	case keyCount == 0:
		return fmt.Errorf("%q holds no secret", s.options.Location)
	case start.LastPath == "":
		return walk.matcher.checkMatches()
	default:
		return nil
	}
}

// HasSecretWithin reports whether a path of the location is root or is below it.
func (s *VaultSource) HasSecretWithin(ctx context.Context, root string) (bool, error) {
	errFound := errors.New("found")
	walk := vaultWalk{VaultSource: s, matcher: Selection{root}.newMatcher(),
		emit: func(Record) error { return errFound }}
	_, err := walk.readDirectory(ctx, s.directory)
	if errors.Is(err, errFound) {
		return true, nil
	}
	return false, err
}

// readDirectory ends only at an empty response to a request without a limit. OpenBao
// filters a page by policy after it applies the limit, so a short or empty page
// proves nothing, and a policy's pagination_limit shortens an unlimited one.
func (w *vaultWalk) readDirectory(ctx context.Context, directory string) (keyCount int, err error) {
	for after, limit := "", vaultPageSize; ; {
		if w.hasPageLimit.Load() {
			limit = 0
		}
		page, err := readPath(ctx, w.VaultSource, func() (vaultPage, error) {
			return w.listKeys(ctx, directory, after, limit)
		})
		isLocalFailure := errors.Is(err, ErrDamagedSource) || errors.Is(err, client.ErrPermissionDenied)
		if isLocalFailure && directory != w.directory {
			return 0, w.emit(Record{Path: directory, Err: fmt.Errorf("list the directory: %w", err)})
		} else if err != nil {
			return 0, fmt.Errorf("list %q: %w", w.mount+directory, err)
		}
		for _, key := range page.Keys {
			if err := w.readEntry(ctx, directory+key); err != nil {
				return 0, err
			}
			after = key
		}
		if keyCount += len(page.Keys); page.isLast {
			return keyCount, nil
		}
		if len(page.Keys) != vaultPageSize {
			limit = 0
		}
	}
}

// readEntry emits the secrets that path, a secret or a directory, stands for.
func (w *vaultWalk) readEntry(ctx context.Context, path string) error {
	name, isDirectory := strings.CutSuffix(path, "/")
	switch {
	case path <= w.lastPath && (!isDirectory || !strings.HasPrefix(w.lastPath, path)):
		return nil
	case isDirectory && !w.matcher.mayMatchBelow(path), !isDirectory && !w.matcher.matchPath(path):
		return nil
	case client.ValidatePath(name) != nil:
		return w.emit(Record{Path: path, Err: client.ValidatePath(name)})
	case isDirectory:
		_, err := w.readDirectory(ctx, path)
		return err
	case !isInShard(w.shard, path):
		return nil
	default:
		return w.emit(w.newRecord(path))
	}
}

func (s *VaultSource) newRecord(path string) Record {
	return Record{Path: path, fetchValue: func(ctx context.Context, record *Record) error {
		_, err := readPath(ctx, s, func() (struct{}, error) { return struct{}{}, s.readSecret(ctx, record) })
		return err
	}}
}

type vaultPage struct {
	Keys   []string
	isLast bool
}

// listKeys returns the keys above after. A limit of 0 selects the most that the server permits.
func (s *VaultSource) listKeys(ctx context.Context, directory, after string, limit int) (page vaultPage, err error) {
	query := url.Values{"list": {"true"}, "limit": {strconv.Itoa(limit)}, "after": {after}}
	response, err := s.connection.getData(ctx, s.mount+"metadata/"+directory, query, maxListSize, &page)
	switch {
	case limit > 0 && errors.Is(err, client.ErrPermissionDenied):
		if page, err = s.listKeys(ctx, directory, after, 0); err != nil {
			return page, err
		}
		s.hasPageLimit.Store(true)
		// No response tells a wholly filtered page from the end of its directory.
		if !slices.Contains(s.options.DroppedMetadata, MetadataUnlistedKeys) {
			return vaultPage{}, errPageLimit
		}
		return page, nil
	case err != nil:
		return page, err
	}
	slices.Sort(page.Keys)
	page.Keys = slices.DeleteFunc(page.Keys, func(key string) bool { return key <= after })
	page.isLast = response.ignoresPaging || limit == 0 && len(page.Keys) == 0
	return page, nil
}

// readSecret changes record only on success.
func (s *VaultSource) readSecret(ctx context.Context, record *Record) error {
	secret, latest, err := s.readVersion(ctx, record.Path, 0)
	fetched := *record
	fetched.Value, fetched.original = secret.Value, secret.Metadata
	if err == nil {
		err = s.readMetadata(ctx, &fetched, latest)
	}
	if err != nil {
		fetched.clearValues()
		return err
	}
	*record = fetched
	return nil
}

// readMetadata completes record, which has the latest version unless that is deleted.
func (s *VaultSource) readMetadata(ctx context.Context, record *Record, latest versionMetadata) error {
	if record.Value != nil {
		s.probePath.Store(new(s.mount + "data/" + record.Path))
	}
	settings, err := s.readSettings(ctx, s.mount+"metadata/"+record.Path)
	if err != nil {
		return err
	} else if s.options.KeepsVersions && settings == nil {
		return fmt.Errorf("%w: --keep-versions needs read on %smetadata/", client.ErrPermissionDenied, s.mount)
	}
	var losses []metadataLoss
	if record.Value != nil {
		losses = s.convertSettings(record, settings, latest)
	}
	if s.options.KeepsVersions {
		versionLosses, err := s.readHistory(ctx, record, settings)
		if err != nil {
			return err
		}
		losses = append(losses, versionLosses...)
	}
	record.losses, err = s.checkLosses(losses)
	if err == nil && !s.options.KeepsVersions && record.original.Version > 1 {
		s.historyCount.Add(1)
	}
	return err
}
