package main

import "slices"

type promise struct {
	name, statement string
	check           func(*record, *verdict)
}

// checkedPromises come from README.md and docs/, chiefly docs/reference/guarantees.md.
var checkedPromises = []promise{
	{"linearizable", "a read returns the latest acknowledged version or a concurrent one, or refuses", checkLinearizability},
	{"values", "a read returns, unmixed, bytes that were written to its path, also during repair", checkValues},
	{"at-most-once", "a write applies at most once, and a refused or conflicting one never", checkWritesApplyOnce},
	{"settlement", "no indeterminate put takes effect after a later check-and-set", checkSettlement},
	{"no-loss", "no acknowledged write is lost, and no deleted secret returns", checkFinalReads},
	{"durable", "an acknowledged put has 4 shares in each of 4 sites; no put succeeds with 3 sites", checkDurability},
	{"any-8", "16 nodes hold a share each, and any 8 of them recover the secret", checkAnyEightShares},
	{"listing", "a listing reflects every acknowledged put and delete, in byte order", checkListings},
	{"soft-delete", "a deleted secret is kept through all faults, until it is restored or expires", checkSoftDeletion},
	{"versions", "the last 3 versions survive all faults, and older or destroyed ones do not", checkRetainedVersions},
	{"minority", "an isolated site answers nothing", checkMinority},
	{"rack-loss", "no request fails while nodes of one group are lost, split or damaged", checkAvailability(faultRackLost, faultGroupSplit, faultBadDisks)},
	{"one-site-down", "reads and writes continue with one site down", checkAvailability(faultSiteDown, faultSiteIsolated)},
	{"two-sites-down", "reads continue with two sites down", checkAvailability(faultTwoSitesDown)},
	{"degraded-reads", "reads continue with two sites down and dead homes, and store nothing", checkDegradedReads},
	{"slow-nodes", "no request fails with a slow node in each group, or a slow site", checkAvailability(faultSlowNodes)},
	{"spares", "spares are renewed, so a group repairs more deaths than it has spares", checkSpareRenewal},
	{"maintenance", "drained restarts, refresh and growth refuse no request", checkAvailability(faultMaintenance)},
	{"convergence", "the cluster restarts unattended, and repair or rebuild makes every stripe whole", checkConvergence},
	{"local-repair", "a lost item is rebuilt inside its site, from 3 helpers", checkLocalRepair},
	{"epochs", "repair uses only a current epoch of at least 7 members", checkRepairEpochs},
	{"merge", "a merged group confirms one new key before repair resumes", checkMerges},
	{"secrecy", "no node, group or site can determine a secret, and the message logs prove it", checkSecrecy},
	{"collector", "logs are shipped, audited and pruned; no request waits for the collector", checkCollector},
	{"lost-logs", "only a lost disk leaves a gap in a node's log, and the proof resumes after it", checkLostLogs},
	{"accusations", "no honest node is reported as a liar", checkAccusations},
	{"refresh", "a refresh replaces the shares, and keeps value, version and creation time", checkRefresh},
	{"plaintext", "no file of a node, and no log, holds a secret or token; only access logs name paths", checkProbes(topicPlaintext)},
	{"tokens", "a token has only its rights, and stops working within 30 s of its revocation", checkProbes(topicTokens)},
	{"certificates", "a client certificate has only its rights, and none after its revocation", checkProbes(topicCertificates)},
	{"backup", "a backup restores every secret, and a damaged one imports nothing", checkProbes(topicBackup)},
	{"interface", "statuses, exit codes and size limits are as documented", checkInterface},
}

// unobservedPromises are documented, but this program has no evidence for them.
var unobservedPromises = []string{
	"fsync before the acknowledgement, and power loss: SIGKILL keeps the page cache",
	"the 12 repair pieces at the time of the acknowledgement: no command counts them",
	"the truth of the message logs, and the algebra of shares and masks: the audit is the binary's own",
	"wrong shares, forged values and lying nodes: they need a modified node",
	"full disks, clock jumps, one-way partitions, and a rollback of two sites",
	"the repair budget, and delay or loss on a link, which needs root",
	"erasure within an hour, certificate expiry and key rotation: they outlast a run",
	"rights against a modified client, fencing of a replaced machine, draining or removing a group",
	"the Go library, Vault's clients, paged listings, monitoring and upgrades",
	"every figure of latency, throughput, memory and scale",
}

// regionPromises come from docs/reference/failover.md, and from checkedPromises.
var regionPromises = append([]promise{
	{"region-down", "the other regions read, and under the goal region write from 15 s on", checkRegionAvailability},
	{"region-minority", "an isolated region stores no put; under the goal region it never answers", checkIsolatedRegion},
	{"region-audit", "the audit proves an outage that lost no disk", checkCompleteAudit},
	{"region-loss", "a lost region is rebuilt on 4 sites while reads continue, and writes then resume", checkRegionLoss},
	{"logins", "logins, renewals and revocations work without a region, and bind it in 30 s", checkProbes(topicLogins)},
}, selectPromises(
	"linearizable", "values", "at-most-once", "no-loss", "listing", "versions", "convergence", "accusations", "any-8",
	"settlement",
)...)

var unobservedRegionPromises = []string{
	"a region that flaps or returns with old disks, a change of the goal, and logins by certificate",
}

// unattendedPromises are those that the cluster keeps without an operator, and some of checkedPromises.
var unattendedPromises = append([]promise{
	{"joins", "a provisioner replaces only dead nodes of its site, without the authority's key", checkJoins},
	{"dead-disks", "writes are refreshed after deaths, so dead disks do not add up to a secret", checkDeadDisks},
	{"automatic-rebuild", "gateways rebuild stripes beyond local repair, and no request fails", checkAutomaticRebuild},
	{"increments", "a chain of backups restores exactly the final state, and needs each link", checkIncrements},
	{"rate-limits", "each gateway admits the rate of a token, and refuses the rest with 503", checkRateLimits},
	{"overload", "overload answers 503 with Retry-After, applies no refused put, and ends", checkOverload},
	{"rollback", "rollback restores overwritten and deleted secrets, once", checkProbes(topicRollback)},
}, selectPromises(
	"linearizable", "values", "at-most-once", "no-loss", "listing", "versions", "convergence", "accusations", "any-8",
	"interface",
)...)

var unobservedUnattendedPromises = []string{
	"the daily limit of joins, the pieces on dead disks, limits of roles and networks, and a restore by time",
}

// requestPromises come from docs/http-api.md, docs/versions.md, docs/reference/deletion.md and docs/operations/backup.md.
var requestPromises = append([]promise{
	{"requests", "patches, purges, settings, and reads and changes of listed versions are linearizable", checkRequests},
	{"request-answers", "those requests are answered without a rack or a site, and at once after the load", checkRequestAnswers},
	{"mount", "cas_required of the mount binds each gateway within 5 s", checkProbes(topicMount)},
	{"rollback", "rollback restores a path once, and undoes no destroy, purge or later put", checkProbes(topicRollback)},
	{"restore", "a restore in place revives no destroyed secret and no purged settings", checkProbes(topicRestore)},
}, selectPromises("convergence", "accusations")...)

var unobservedRequestPromises = []string{
	"the version that a put keeps after a minute, the rights to versions, wrong clocks, and a restore after a wipe",
}

func selectPromises(names ...string) []promise {
	isExcluded := func(p promise) bool { return !slices.Contains(names, p.name) }
	return slices.DeleteFunc(slices.Clone(checkedPromises), isExcluded)
}
