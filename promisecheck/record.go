package main

import (
	"fmt"
	"strings"
	"time"
)

// The directories of the load. Each path in the last five gets one put.
const (
	rootDirectory    = "wayward"
	hotDirectory     = rootDirectory + "/hot"     // Contended by all clients.
	warmDirectory    = rootDirectory + "/warm"    // Rewritten with a Zipf distribution.
	churnDirectory   = rootDirectory + "/churn"   // Deleted and created in turn.
	undoDirectory    = rootDirectory + "/undo"    // Deleted, restored, destroyed and created in turn.
	hiddenDirectory  = rootDirectory + "/hidden"  // Deleted before the first fault, and restored after the last.
	staticDirectory  = rootDirectory + "/static"  // Written before the first fault.
	freshDirectory   = rootDirectory + "/fresh"   // Written throughout the run.
	burstDirectory   = rootDirectory + "/burst"   // Written in a closed loop as the cluster crashes.
	limitedDirectory = rootDirectory + "/limited" // Written in a closed loop with a rate-limited token.
	surgeDirectory   = rootDirectory + "/surge"   // Written all at once through one gateway.
)

// A record holds all observations of one run. Its times count from the start of the run.
type record struct {
	// SurvivalGoal is set by the region scenario.
	SurvivalGoal survivalGoal

	Operations []operation
	// Requests replace Operations in the scenario of that name.
	Requests []request
	// VersionReads follow the final reads. They are not in Operations, because they return replaced values.
	VersionReads []operation
	// RestoredReads are gets from a second cluster, which has imported the chain of backups.
	RestoredReads []operation
	Windows       []window
	Statuses      []statusSample
	Probes        []probe
	Recoveries    []recovery
	// Audit covers the whole run, FirstAudit the time before any disk is lost, and EarlyAudit the
	// time before members of one group lose their disks together.
	Audit, FirstAudit, EarlyAudit auditReport
	// AuditStart is the time before which EarlyAudit must cover each put. The region scenario sets it.
	AuditStart time.Duration
	DiskLosses []diskLoss
	// DeadShares maps a path and a write ID to the number of replaced disks that hold a share of that write.
	DeadShares map[string]map[string]int
	// ShareCounts maps a path and a node to the shares of the latest version on its final disk.
	ShareCounts map[string]map[string]int
	// AbortReason is empty if the scenario ran to its end.
	AbortReason string
}

type operationKind string

const (
	kindGet         operationKind = "get"
	kindPut         operationKind = "put"
	kindCheckAndSet operationKind = "check-and-set"
	kindDelete      operationKind = "delete"
	kindUndelete    operationKind = "undelete"
	kindDestroy     operationKind = "destroy"
	kindList        operationKind = "list"
)

type outcome string

const (
	outcomeSuccess       outcome = "success"
	outcomeNotFound      outcome = "not-found"
	outcomeConflict      outcome = "conflict"
	outcomeRefused       outcome = "refused"       // A write never takes effect.
	outcomeIndeterminate outcome = "indeterminate" // A write takes effect at most once.
	outcomeUndocumented  outcome = "undocumented"  // Counts as indeterminate, and as a violation.
)

// unknownVersion is the version of an answer that names none.
const unknownVersion = -1

// An operation is one request of a client, with its result.
type operation struct {
	Kind             operationKind
	Path             string // A directory for kindList.
	Site             int
	UsesCLI          bool
	ShortTimeout     time.Duration // If not 0, the CLI gives up after it, usually in mid-protocol.
	ExpectedVersion  int           // The condition of kindCheckAndSet, and through HTTP of kindUndelete and kindDestroy.
	RequestedVersion int           // If not 0, an HTTP get reads this version instead of the latest.
	HasFixedSite     bool          // Site is not assigned in rotation.
	Token            string        `json:"-"` // If not empty, an HTTP request sends it instead of the token with all rights.
	IsAfterLoad      bool          // A get that follows the end of the load without a wait.
	IsFinal          bool          // A get after the last write and the last fault, and after settlementDelay.

	Start, End  time.Duration
	Outcome     outcome
	ValueID     int // The value that was sent or returned.
	Version     int // The version that was written or read, or that a conflict or deletion names.
	CreatedTime string
	IsDestroyed *bool    // What an HTTP get says about a deleted version.
	Paths       []string // The result of kindList.
	Message     string
	Status      string // The HTTP status and error class.
	RetryAfter  string // The HTTP header.
}

func (o operation) hasValueToWrite() bool { return o.Kind == kindPut || o.Kind == kindCheckAndSet }

func (o operation) isWrite() bool {
	return o.Kind != kindGet && o.Kind != kindList && o.Kind != kindGetMetadata
}

func (o operation) isAnswered() bool {
	return o.Outcome == outcomeSuccess || o.Outcome == outcomeNotFound || o.Outcome == outcomeConflict
}

func (o operation) isUndecidedWrite() bool {
	return o.isWrite() && (o.Outcome == outcomeIndeterminate || o.Outcome == outcomeUndocumented)
}

func (o operation) isAcknowledgedPut() bool {
	return o.hasValueToWrite() && o.Outcome == outcomeSuccess
}

func (o operation) hasReturnedValue() bool { return o.Kind == kindGet && o.Outcome == outcomeSuccess }

func (o operation) isInDirectory(directory string) bool {
	return strings.HasPrefix(o.Path, directory+"/")
}

func (o operation) String() string {
	return fmt.Sprintf("%s %s (site %d, CLI %t, %.3f to %.3f s): %s, version %d, value %d %s",
		o.Kind, o.Path, o.Site, o.UsesCLI, o.Start.Seconds(), o.End.Seconds(), o.Outcome, o.Version, o.ValueID, o.Message)
}

// A faultKind names the state of the cluster during a window.
type faultKind string

const (
	faultRackLost     faultKind = "rack lost"
	faultGroupSplit   faultKind = "group split"
	faultBadDisks     faultKind = "old and corrupt disks"
	faultSiteDown     faultKind = "one site down"
	faultSiteIsolated faultKind = "site isolated"
	faultTwoSitesDown faultKind = "two sites down"
	faultMaintenance  faultKind = "maintenance"
	faultDeadHomes    faultKind = "two sites down and dead homes"
	faultSlowNodes    faultKind = "slow nodes"
	faultDeaths       faultKind = "successive deaths"
	faultNoCollector  faultKind = "collector down"

	faultRegionIsolated faultKind = "region isolated"
	faultRegionKilled   faultKind = "region killed"
	faultSiteRestarted  faultKind = "region killed and site restarted"
	faultRegionLost     faultKind = "region lost"
	faultRegionRemoved  faultKind = "region removed"

	faultJoins         faultKind = "deaths and joins"
	faultLostStripes   faultKind = "stripes beyond local repair"
	faultAfterOverload faultKind = "overload ended"
)

// A window is a period of one fault. The fault lasts until each operation that started in the
// window has ended.
type window struct {
	Name         string
	Fault        faultKind
	Start, End   time.Duration
	IsolatedSite int // Valid for faultSiteIsolated.
	FailedRegion int // Valid for the faults of a region.
	// CPUPressure is the fraction of the window in which a runnable task waited for a processor.
	CPUPressure float64
}

func (w window) containsOperation(o operation) bool { return w.Start <= o.Start && o.Start <= w.End }

// A statusSample is one output of `sharevault status --json`.
type statusSample struct {
	Label                 statusLabel
	IsHealthy             bool                          `json:"is_whole"` // is_healthy also waits out the gateways' failures.
	DigestMismatches      int                           `json:"digest_mismatches"`
	CrossSiteBytes        int                           `json:"repair_bytes_between_sites"`
	OverexposedCount      int                           `json:"overexposed_writes"`
	AutomaticRebuildCount int                           `json:"automatic_rebuild_items"`
	Groups                []groupStatus                 `json:"groups"`
	Accusations           []struct{ Node, Sent string } `json:"false_evidence"`
	Collectors            []collectorStatus             `json:"collectors"`
}

type collectorStatus struct {
	AuditedUntil time.Time `json:"audited_until"`
	IsProved     bool      `json:"is_proved"`
	Failure      string    `json:"failure"`
	LogBytes     int       `json:"log_bytes"`
}

type groupStatus struct {
	Epoch             string `json:"epoch"`
	KeyFingerprint    string `json:"key_fingerprint"`
	Members           []int  `json:"members"`
	IsServing         bool   `json:"is_serving"`
	Problem           string `json:"problem"`
	IsScanComplete    bool   `json:"is_scan_complete"`
	AwaitingCount     int    `json:"items_awaiting_repair"`
	RebuiltCount      int    `json:"rebuilt_items"`
	RebuiltFrom3Count int    `json:"rebuilt_from_3_helpers"`
	UnplacedCount     int    `json:"items_awaiting_replacement"`
	SpareMargin       int    `json:"spare_margin"`
}

// A statusLabel marks a sample that shows a group, by default that of repairSite, in a known state.
type statusLabel string

const (
	labelRackRepaired statusLabel = "rack repaired"
	labelMinority     statusLabel = "6 members"
	labelMerged       statusLabel = "merged"
	labelDeadHomes    statusLabel = "dead homes"     // In degradedSite.
	labelRenewed      statusLabel = "spares renewed" // In renewalSite.
	labelAudited      statusLabel = "collector has caught up"
	labelRebuilt      statusLabel = "rebuilt without a command"
)

// A probe compares one observation with its documented value.
type probe struct {
	Topic            probeTopic
	Name             string
	Expected, Actual string
}

type probeTopic string

const (
	topicInput        probeTopic = "input"
	topicTokens       probeTopic = "tokens"
	topicCertificates probeTopic = "certificates"
	topicBackup       probeTopic = "backup"
	topicPlaintext    probeTopic = "plaintext"
	topicAudit        probeTopic = "audit"
	topicExpiry       probeTopic = "expiry"
	topicShipping     probeTopic = "log shipping"
	topicAnyEight     probeTopic = "any 8 shares"
	topicVersions     probeTopic = "versions"
	topicLogins       probeTopic = "logins"
	topicJoins        probeTopic = "joins"
	topicIncrements   probeTopic = "increments"
	topicRollback     probeTopic = "rollback"
	topicRestore      probeTopic = "restore"
	topicMount        probeTopic = "mount settings"
)

// A recovery is the result of `sharevault recover --all` on the stopped disks of Sites.
type recovery struct {
	IsFinal bool          // False for the disks after the crash of all processes.
	Time    time.Duration // No node ran between Time and the recovery.
	Sites   []int
	Secrets map[string]recoveredSecret
}

type recoveredSecret struct {
	ValueID int
	WriteID string
}

// An auditReport is the output of `sharevault audit --json`.
type auditReport struct {
	Claims []auditClaim
	// Worst maps "node", "group" and "site" to the holder with the highest rank.
	Worst   map[string]struct{ Rank int }
	History struct{ Writes, Repairs, Merges int }
	Gaps    []auditGap
}

// An auditGap is a period for which the log of Subject is lost.
type auditGap struct {
	Subject     string
	From, Until time.Time
}

// A diskLoss is a wipe, rollback or replacement of one node, which happened between Start and End.
type diskLoss struct {
	Subject    string
	Start, End time.Time
}

type auditClaim struct{ Name, Status string }
