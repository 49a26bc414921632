package integration

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/cluster/listing"
	"github.com/wayward-custody/sharevault/internal/core/access"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/embedded"
	"github.com/wayward-custody/sharevault/internal/network/transport"
	"github.com/wayward-custody/sharevault/internal/redundancy/catchup"
	"github.com/wayward-custody/sharevault/internal/redundancy/repair"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/security/signing"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
	"github.com/wayward-custody/sharevault/internal/tests/seedtest"
)

const denialMessage = "permission denied"

func (c *cluster) createRestrictedPeer(grants string) identity.Peer {
	rights, err := access.ParseRights(grants)
	require.NoError(c.t, err)
	return identity.Peer{Role: identity.RoleClient, Name: clientName, Rights: rights}
}

func (c *cluster) createPeerConfig(peer identity.Peer) *config.Client {
	return &config.Client{MapFile: c.getFile("cluster.json"), WriterKeyFile: c.getFile(writerKeyFileName), TLS: c.createCertificate(peer)}
}

func (c *cluster) openConfiguredClient(settings *config.Client) *client.Client {
	vault, err := embedded.OpenConfig(settings)
	require.NoError(c.t, err)
	registerCleanup(c.t, func() { _ = vault.Close() })
	return vault
}

func (c *cluster) openRestrictedClient(grants string) *client.Client {
	return c.openConfiguredClient(c.createPeerConfig(c.createRestrictedPeer(grants)))
}

// openPeerPool returns a pool with a new certificate of peer. It skips the client
// library's own checks.
func (c *cluster) openPeerPool(peer identity.Peer) *transport.Pool {
	c.issueCredentials(peer)
	return c.openPool(peer)
}

func getNodePeer(id placement.NodeID) identity.Peer {
	return identity.Peer{Role: identity.RoleNode, Node: id, Incarnation: 1}
}

// verifyFailure requires that receiver fails request with a message that contains expected.
func (c *cluster) verifyFailure(pool *transport.Pool, receiver placement.NodeID, request protocol.Request, expected string) {
	c.t.Helper()
	if _, refusal := c.callNode(pool, receiver, request.GetType(), codec.Encode(request)); refusal == nil || !strings.Contains(refusal.Message, expected) {
		c.t.Errorf("%v sent %T to node %v: refusal is %v, expected %q", pool.GetCredentials().GetPeer(), request, receiver, refusal, expected)
	}
}

func (c *cluster) callForReply(pool *transport.Pool, receiver placement.NodeID, request protocol.Request, reply codec.Message) {
	c.t.Helper()
	body, refusal := c.callNode(pool, receiver, request.GetType(), codec.Encode(request))
	if refusal != nil {
		c.t.Fatalf("node %v refused %T: %v", receiver, request, refusal)
	}
	require.NoError(c.t, codec.Decode(body, reply))
}

// createStoreRequest returns a valid store of one item of a new write.
func (c *cluster) createStoreRequest(path string, stripe int, slot sharing.Slot) *register.StoreRequest {
	writeID := sharing.WriteID(generateValue(len(sharing.WriteID{})))
	split, err := sharing.SplitSecret(seedtest.GetStream(c.t), path, writeID, generateValue(smallSecretSize))
	require.NoError(c.t, err)
	return &register.StoreRequest{PrepareRequest: register.PrepareRequest{Path: path}, Item: register.Item{
		ItemHeader: register.ItemHeader{Key: c.clusterMap.HashPath(path), WriteID: writeID, Stripe: uint8(stripe), Slot: slot},
		Digests:    split.Digests[stripe], Data: split.Items[stripe][slot],
	}}
}

func newBallot() register.Ballot {
	return register.Ballot{Time: register.Timestamp(time.Now().UnixMicro()), Proposer: 1}
}

func newCommitNotice(path string, ballot register.Ballot, state register.State) *register.CommitNotice {
	return register.NewCommitNotice(path, &register.Proposal{Ballot: ballot, State: state})
}

// newSubmission returns a request with the signature of the certificate of pool.
func newSubmission(pool *transport.Pool, path string, command register.Command) *register.SubmitRequest {
	request := &register.SubmitRequest{Path: path, Command: command, Nonce: newBallot()}
	request.Sign(signing.NewAuthenticator(pool.GetCredentials()))
	return request
}

// listValueRequests returns one request of each kind that only a holder of the right to write or delete path may send.
func (c *cluster) listValueRequests(pool *transport.Pool, path string) []protocol.Request {
	birth := newBallot().Time
	return []protocol.Request{
		c.createStoreRequest(path, 0, 0),
		newSubmission(pool, path, register.Command{Kind: register.CommandPut, Birth: birth}),
		newSubmission(pool, path, register.Command{Kind: register.CommandDelete, Birth: birth}),
		// It would pass for the node's own request.
		&register.SubmitRequest{Path: path},
	}
}

// listChangeRequests returns one request of each kind that changes the record of path.
func (c *cluster) listChangeRequests(pool *transport.Pool, path string) []protocol.Request {
	ballot, state := newBallot(), register.State{Value: register.Value{Version: 99}}
	return append(c.listValueRequests(pool, path),
		&register.PrepareRequest{Path: path, Ballot: ballot},
		&register.AcceptRequest{Path: path, Proposal: register.Proposal{Ballot: ballot, State: state}},
		newCommitNotice(path, ballot, state),
		&register.WithdrawNotice{Path: path, Ballot: ballot},
		newSubmission(pool, path, register.Command{Kind: register.CommandFence, Birth: ballot.Time}),
		newSubmission(pool, path, register.Command{Kind: register.CommandEndHandoff}),
	)
}

func TestClientOperationsFollowTheCertificate(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		value := generateValue(smallSecretSize)
		reader, writer, deleter := c.openRestrictedClient("read:app"), c.openRestrictedClient("write:app"), c.openRestrictedClient("delete:app")
		operator := c.openConfiguredClient(c.createClientConfig(identity.RoleOperator, ""))

		c.writeSecrets(writer, secretSet{"app/a": value, "app/b": value})
		c.writeSecrets(deleter, secretSet{"app/b": nil, "app/absent": nil})
		c.verifySecrets(reader, secretSet{"app/a": value, "app/b": nil})
		// A failed check-and-set proposes the tombstone that it found.
		err := repeatWhileUnavailable(t.Context(), func() error {
			_, err := writer.CheckAndSet(t.Context(), "app/b", value, 7)
			return err
		})
		if !errors.Is(err, client.ErrConflict) {
			t.Errorf("check-and-set without the delete right returned %v, expected a conflict", err)
		}
		c.writeSecrets(operator, secretSet{"sys/record": value})
		c.verifySecrets(operator, secretSet{"sys/record": value})
		c.verifySecrets(reader, secretSet{"sys/record": value})

		for _, test := range []struct {
			vault  *client.Client
			path   string
			denied access.Permission
		}{
			{reader, "app/a", access.Write | access.Delete}, {writer, "app/a", access.Read | access.Delete}, {deleter, "app/a", access.Read | access.Write},
			{reader, "apple", access.WorkerPermissions}, {operator, "app/a", access.WorkerPermissions}, {c.client, "sys/record", access.Write | access.Delete},
		} {
			for permission, operation := range map[access.Permission]func() error{
				access.Read:   func() error { _, err := test.vault.Get(t.Context(), test.path); return err },
				access.Write:  func() error { _, err := test.vault.Put(t.Context(), test.path, value); return err },
				access.Delete: func() error { return test.vault.Delete(t.Context(), test.path) },
			} {
				if test.denied&permission == 0 {
					continue
				}
				if err := operation(); !errors.Is(err, client.ErrPermissionDenied) {
					t.Errorf("%v of %s returned %v, expected ErrPermissionDenied", permission, test.path, err)
				}
			}
		}
	})
}

func TestNodesEnforceRightsAndLimits(t *testing.T) {
	const path = "app/a"
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		secrets := secretSet{path: generateValue(smallSecretSize), "other/a": generateValue(smallSecretSize)}
		c.writeSecrets(c.client, secrets)
		c.waitUntilSettled(secrets)
		values, layout := c.readValues(secrets), c.getLayout(path)
		holder := layout.GetNode(0, 0)
		outsider, operator := c.openPeerPool(c.createRestrictedPeer("read+write+delete:other")), c.openPeerPool(getTestPeer(identity.RoleOperator))
		reader, full := c.openPeerPool(c.createRestrictedPeer("read:app")), c.openPeerPool(getTestPeer(identity.RoleClient))

		for _, pool := range []*transport.Pool{outsider, operator, c.openPeerPool(c.createRestrictedPeer("write+delete:app"))} {
			for _, claimedPath := range []string{path, "", "other/a", "sys/a"} {
				c.verifyFailure(pool, holder, &register.ReadRequest{Key: layout.Key, Path: claimedPath}, denialMessage)
			}
			c.verifyFailure(pool, holder, &register.ReadRequest{Key: c.clusterMap.HashPath("app/absent"), Path: "app/absent"}, denialMessage)
		}
		c.verifyFailure(reader, holder, new(listing.DigestRequest), denialMessage)
		c.verifyFailure(reader, holder, new(listing.CommitsRequest), denialMessage)
		// A permitted key, and the key of a probe, yield no share of another key's write.
		for _, key := range []placement.KeyID{c.clusterMap.HashPath("other/a"), {}} {
			var reply register.ReadReply
			if c.callForReply(outsider, holder, &register.ReadRequest{Key: key, Path: "other/a", WriteID: values[path].WriteID}, &reply); len(reply.Shares) > 0 {
				t.Errorf("a read of key %x returned a share of %s", key, path)
			}
		}
		for _, pool := range []*transport.Pool{outsider, reader} {
			for _, request := range c.listChangeRequests(pool, path) {
				c.verifyFailure(pool, holder, request, denialMessage)
			}
		}
		// These two run the ballots of others on every path, but store no item there.
		for pool, otherPath := range map[*transport.Pool]string{operator: path, full: "sys/a"} {
			for _, request := range c.listValueRequests(pool, otherPath) {
				c.verifyFailure(pool, holder, request, denialMessage)
			}
		}
		for _, request := range c.listChangeRequests(outsider, "sys/a") {
			c.verifyFailure(outsider, holder, request, denialMessage)
		}
		for grants, value := range map[string]register.Value{"write:app": {Version: 1, DeletedAt: 1}, "delete:app": {Version: 2}} {
			pool, state := c.openPeerPool(c.createRestrictedPeer(grants)), register.State{Value: value}
			c.verifyFailure(pool, holder, &register.AcceptRequest{Path: path, Proposal: register.Proposal{Ballot: newBallot(), State: state}}, denialMessage)
			c.verifyFailure(pool, holder, newCommitNotice(path, newBallot(), state), denialMessage)
		}
		c.verifyFailure(full, holder, new(catchup.FetchRequest), denialMessage)

		oversized := c.createStoreRequest(path, 0, 0)
		oversized.Item.Data = make([]byte, sharing.MaxItemSize+1)
		c.verifyFailure(full, holder, oversized, "item has")
		c.verifyFailure(full, holder, &register.PrepareRequest{Path: strings.Repeat("a", client.MaxPathSize+1)}, "invalid path")
		c.verifyFailure(full, holder, &register.PrepareRequest{Path: path, Ballot: register.Ballot{Time: math.MaxUint64 - 1}}, "timestamp is")
		c.verifyFailure(full, holder, newCommitNotice(path, register.Ballot{}, register.State{Fence: math.MaxUint64 - 1}), "timestamp is")
		c.verifyFailure(full, holder, newCommitNotice(path, register.Ballot{}, register.State{Decisions: make([]register.Decision, 8193)}), "malformed")
		if _, err := full.Call(t.Context(), holder, uint8(protocol.TypeStore), transport.PriorityClient, make([]byte, 1<<20)); !errors.Is(err, transport.ErrBodyTooLarge) {
			t.Errorf("a client's frame of 1 MiB returned %v, expected a refusal by its sender", err)
		}
		c.verifySecrets(c.client, secrets)
	})
}

func TestWriterCannotEraseTheItemsOfAnotherPath(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		secrets := c.createSecrets("protected", 1, smallSecretSize)
		protected := c.readValues(secrets)[secrets.listPaths()[0]]
		pool := c.openPeerPool(c.createRestrictedPeer("read+write+delete:own"))
		for _, id := range c.listNodes() {
			notice := newCommitNotice("own/a", register.Ballot{Time: 1}, register.State{Value: protected})
			pool.Notify(id, uint8(notice.GetType()), transport.PriorityClient, codec.Encode(notice))
			c.callForReply(pool, id, new(register.ReadRequest), new(register.ReadReply))
		}
		// Nodes erase in order, so the end of the second version shows that the first was handled.
		for range 2 {
			secrets["own/a"] = generateValue(smallSecretSize)
			c.writeSecrets(c.client, secretSet{"own/a": secrets["own/a"]})
		}
		values := c.readValues(secrets)
		waitUntil(t, "the obsolete items are erased", func() error { return c.readDisks(c.listNodes()...).checkNoOtherWrites(values) })
		c.verifySecrets(c.client, secrets)
	})
}

func TestReadOnlyClientHasADelegateResolveAPromise(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		reader := c.openRestrictedClient("read:app")
		oldValue, newValue := generateValue(smallSecretSize), generateValue(smallSecretSize)

		// A promise without a proposal needs the reader's Submit.
		path := c.crashWriter("app", crashPoint{protocol.TypeStore, itemsPerWrite}, oldValue, newValue)
		var decision register.SubmitReply
		pool := c.openPeerPool(c.createRestrictedPeer("read:app"))
		waitUntil(t, "a delegate applies the reader's command", func() error {
			if c.callForReply(pool, c.getLayout(path).GetNode(0, 9), newSubmission(pool, path, register.Command{}), &decision); decision.Status != register.StatusApplied {
				return fmt.Errorf("status is %d", decision.Status)
			}
			return nil
		})
		c.verifySecrets(reader, secretSet{path: oldValue})

	})
}

// acceptRecorder lists the voters to which a writer sends its accept.
type acceptRecorder struct {
	register.Environment
	voters []placement.NodeID
}

func (r *acceptRecorder) Send(node placement.NodeID, call register.Call) {
	if call.GetType() == protocol.TypeAccept {
		r.voters = append(r.voters, node)
	}
	r.Environment.Send(node, call)
}

// Without a worker no delegate runs a ballot. Every read quorum has the accept, so only the write-back helps.
func TestReadOnlyClientWritesAnAbandonedProposalBack(t *testing.T) {
	runCluster(t, clusterOptions{lacksWorker: true}, func(t *testing.T, c *cluster) {
		reader, pool := c.openRestrictedClient("read:app"), c.openPeerPool(c.createRestrictedPeer("read:app"))
		oldValue, newValue := generateValue(smallSecretSize), generateValue(smallSecretSize)
		var recorder *acceptRecorder
		path := c.crashWrappedWriter("app", crashPoint{protocol.TypeAccept, 2 * placement.WriteMemberCount}, oldValue, newValue,
			func(environment register.Environment) register.Environment {
				recorder = &acceptRecorder{Environment: uniformEnvironment{environment}}
				return recorder
			})
		layout := c.getLayout(path)
		otherGroups := slices.DeleteFunc(slices.Clone(layout.Primaries[:]), func(group placement.GroupID) bool {
			return slices.ContainsFunc(recorder.voters, func(voter placement.NodeID) bool { return voter.Group == group })
		})
		require.Len(t, otherGroups, 2, "the accept went to %v", recorder.voters)
		c.killNodes(listSiteNodes(int(otherGroups[1]))...)
		var reply register.ReadReply
		for _, voter := range recorder.voters {
			waitUntil(t, "the voter has the proposal", func() error {
				reply = register.ReadReply{}
				c.callForReply(pool, voter, &register.ReadRequest{Key: layout.Key, Path: path, NeedsState: true}, &reply)
				if reply.Accepted == nil && reply.Committed.Version != 2 {
					return errors.New("the accept has not arrived")
				}
				return nil
			})
		}
		if reply.Accepted != nil {
			// A write-back with the right ballot and another state must not store that state.
			forged := &register.AcceptRequest{Path: path, Proposal: *reply.Accepted, Certificate: reply.Certificate}
			forged.Proposal.State.DeletedAt = 1
			c.verifyFailure(pool, layout.GetNode(slices.Index(layout.Primaries[:], recorder.voters[0].Group), 9), forged, denialMessage)
		}
		waitUntil(t, "the reader returns the new value", func() error {
			secret, err := reader.Get(t.Context(), path)
			if err == nil && !bytes.Equal(secret.Value, newValue) {
				t.Fatalf("the reader returned version %d, expected the proposal of version 2", secret.Version)
			}
			return err
		})
	})
}

func TestNodeCertificateIsLimitedToItsDuties(t *testing.T) {
	runCluster(t, clusterOptions{hasHandoffSite: true}, func(_ *testing.T, c *cluster) {
		const path = "app/a"
		layout := c.getLayout(path)
		receiver, handoffGroup := layout.GetNode(0, 0), c.clusterMap.ListHandoffGroups(layout.Key)[0]
		handoffPositions := placement.GetPositions(layout.Key, handoffGroup)
		openNodePool := func(id placement.NodeID) *transport.Pool { return c.openPeerPool(getNodePeer(id)) }
		member, partner := openNodePool(layout.GetNode(0, 1)), openNodePool(layout.GetNode(1, 0))
		handoffHolder := openNodePool(placement.NodeID{Group: handoffGroup, Member: handoffPositions[0]})

		for _, pool := range []*transport.Pool{member, partner, handoffHolder} {
			c.verifyFailure(pool, receiver, &register.ReadRequest{Key: layout.Key, Path: path}, denialMessage)
			for _, request := range c.listChangeRequests(pool, path) {
				c.verifyFailure(pool, receiver, request, denialMessage)
			}
		}
		for messageType := protocol.TypeInventory; messageType <= protocol.TypeSurvey; messageType++ {
			c.verifyFailure(partner, receiver, &repair.Envelope{Type: messageType}, denialMessage)
		}
		for _, messageType := range []protocol.Type{protocol.TypeMembership, protocol.TypeRecoverGroup, protocol.TypeStatus} {
			c.verifyFailure(partner, receiver, &repair.Envelope{Type: messageType}, denialMessage)
		}

		// Only the holder of a slot in a handoff group may store it, and only at its home,
		// once that knows of the handoff.
		returned, otherSlot := c.createStoreRequest(path, 0, 0), c.createStoreRequest(path, 0, 1)
		c.verifyFailure(handoffHolder, receiver, returned, denialMessage)
		c.announceHandoff(path, returned.Item.WriteID, handoffGroup)
		withBallot := *returned
		withBallot.Ballot, otherSlot.Item.WriteID = newBallot(), returned.Item.WriteID
		c.verifyFailure(handoffHolder, receiver, &withBallot, denialMessage)
		c.verifyFailure(handoffHolder, layout.GetNode(0, 1), otherSlot, denialMessage)
		c.verifyFailure(handoffHolder, layout.GetNode(0, placement.SlotsPerStripe), returned, denialMessage)
		c.verifyFailure(partner, receiver, returned, denialMessage)
		c.callForReply(handoffHolder, receiver, returned, new(register.Vote))

		// Records go only to the primary groups of their range.
		compare := &catchup.CompareRequest{Ranges: []catchup.RangeDigest{{Index: layout.Key.GetRange()}}}
		fetch := &catchup.FetchRequest{Buckets: []catchup.KnownRecords{{Bucket: replica.Bucket(layout.Key.GetRange()) * replica.BucketsPerRange}}}
		c.verifyFailure(handoffHolder, receiver, compare, denialMessage)
		c.verifyFailure(handoffHolder, receiver, fetch, denialMessage)
		c.callForReply(partner, receiver, fetch, new(catchup.FetchReply))
		c.verifyFailure(member, receiver, &catchup.CompareRequest{Ranges: make([]catchup.RangeDigest, placement.RangeCount+1)}, "malformed")

		foreign := openNodePool(placement.NodeID{Group: placement.GroupID(len(c.clusterMap.Groups))})
		for _, request := range c.listChangeRequests(foreign, path) {
			c.verifyFailure(foreign, receiver, request, denialMessage)
		}
	})
}
