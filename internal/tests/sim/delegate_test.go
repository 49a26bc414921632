package sim

import (
	"context"
	"crypto/sha512"
	"errors"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/redundancy/delegation"
	"github.com/wayward-custody/sharevault/internal/security/signing"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
	"github.com/wayward-custody/sharevault/internal/storage/store"
)

const (
	// The workers run on workerCount hosts from firstWorkerHost.
	workerCount     = 2
	firstWorkerHost = operatorHost - workerCount
)

// hashAuthenticator signs with a plain hash, which the lying nodes never compute. Every client
// has every right.
type hashAuthenticator struct{}

const clientCertificate = "client"

// clientSignerID is the name under which a node stores that certificate.
var clientSignerID = signing.GetSignerID(peerCertificate)

func (hashAuthenticator) MayPropose(string) bool                   { return true }
func (hashAuthenticator) MayDecide(string) bool                    { return true }
func (hashAuthenticator) MayRead(string) bool                      { return true }
func (hashAuthenticator) MaySubmit(string, *register.Command) bool { return true }
func (a hashAuthenticator) GetRights() register.Rights             { return a }

func (hashAuthenticator) SignMessage(message []byte) (register.Signature, []byte) {
	return register.Signature{Signer: clientSignerID, Value: sha512.Sum512(message)}, []byte(clientCertificate)
}

func (hashAuthenticator) VerifyCertificate(certificate []byte) ([]register.SignerID, error) {
	if string(certificate) != clientCertificate {
		return nil, errors.New("certificate is not trusted")
	}
	return []register.SignerID{clientSignerID}, nil
}

func (a hashAuthenticator) VerifySignature(message []byte, signature *register.Signature, certificate []byte) (register.Rights, error) {
	if _, err := a.VerifyCertificate(certificate); err != nil {
		return nil, err
	}
	if expected, _ := a.SignMessage(message); *signature != expected {
		return nil, register.ErrFalseSignature
	}
	return a, nil
}

// submitCommand must run in a task.
func (e *endpoint) submitCommand(path string, command register.Command, floor register.Timestamp, timeout time.Duration) register.WriterResult {
	ctx, cancel := e.WithTimeout(context.Background(), timeout)
	defer cancel()
	return e.coordinator.SubmitCommand(ctx, path, command, floor)
}

// startWorker starts a gateway on host that serves every node. During the faults it may die in
// mid-ballot, and then restarts.
func (w *world) startWorker(host hostIndex) {
	e := w.newClientEndpoint(host)
	e.beforeSend = func() {
		if w.now < w.faultPeriod && !e.isDead && w.drawEvent(w.deathRate/200) {
			w.logEvent("worker %d dies", host)
			e.isDead = true
			w.scheduleEvent(w.drawDuration(time.Second), func() { w.startWorker(host) })
		}
	}
	if delegation.StartWorker(e.coordinator); w.hasRegionGoal() {
		e.startFailoverWorker()
	}
	if w.getScenario() >= firstMoveSeed {
		e.scheduleMapExchange()
	}
}

// advanceWorkerClocks stands for waiting until the births of abandoned items have passed, where
// a worker may not fence them earlier: no 2 honest voters of one group hold them.
func (w *world) advanceWorkerClocks() {
	var birth register.Timestamp
	for _, m := range w.listSurvivingMachines() {
		for _, id := range m.disk.tables.listIDs(replica.TableItems) {
			write := w.checker.writes[sharing.WriteID(id)]
			if !write.path.chosen.State.HasWrite(write.id) && !w.hasWitnesses(write) {
				birth = max(birth, m.getItem(id).Birth)
			}
		}
	}
	for host := hostIndex(firstWorkerHost); host < firstWorkerHost+workerCount && birth != 0; host++ {
		w.clockOffsets[host] = max(w.clockOffsets[host], time.Duration(birth)*time.Microsecond-startOfTime-w.now)
	}
}

func (w *world) hasWitnesses(write *writeRecord) bool {
	for _, group := range w.clusterMap.GetLayout(write.path.key).Primaries {
		holderCount := 0
		for _, m := range w.listMachines(group, placement.AllMembers) {
			if !w.liars.containsHost(m.host) && m.disk.Has(replica.TableItems, store.ID(write.id)) {
				holderCount++
			}
		}
		if holderCount >= register.WitnessCount {
			return true
		}
	}
	return false
}
