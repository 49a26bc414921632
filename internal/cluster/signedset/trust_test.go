package signedset_test

import (
	"io"
	"math"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/cluster/signedset"
	"github.com/wayward-custody/sharevault/internal/cluster/signedset/signedsettest"
	"github.com/wayward-custody/sharevault/internal/core/access"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

// startLiars makes the given member of each group claim to hold only entries.
func (f fixture) startLiars(member placement.MemberIndex, entries ...signedset.Entry) {
	f.SetInterceptor(func(node placement.NodeID, callServer signedsettest.ServerCall) (*signedset.Reply, error) {
		reply, err := callServer()
		if err == nil && node.Member == member {
			reply.SetEntries(entries...)
		}
		return reply, err
	})
}

// stopMembersFrom leaves the members below first in each of 4 sites, so that a reader must ask the liars.
func (f fixture) stopMembersFrom(first placement.MemberIndex) {
	for _, node := range signedsettest.ListNodes(0, 1, 2, 3) {
		if node.Member >= first {
			f.StopNodes(node)
		}
	}
}

func TestLiarsCannotAddAnEntry(t *testing.T) {
	signers := map[string]func(fixture) *signedset.Replica{
		"node": func(f fixture) *signedset.Replica {
			return f.openReplica(identity.Peer{Role: identity.RoleNode, Incarnation: 1}, 0)
		},
		"client with all rights": func(f fixture) *signedset.Replica {
			return f.openReplica(identity.Peer{Role: identity.RoleClient, Rights: access.GetFullRights()}, 0)
		},
		"operator of another authority": func(f fixture) *signedset.Replica {
			authority, err := identity.NewAuthority()
			require.NoError(f.t, err)
			credentials, err := authority.Issue(operatorPeer)
			require.NoError(f.t, err)
			return signedset.NewReplica(f.CreateOptions(credentials, 0))
		},
		"operator of another cluster": func(f fixture) *signedset.Replica {
			options, otherMap := f.CreateOptions(f.IssueCredentials(operatorPeer), 0), signedsettest.CreateMap(0, 4)
			otherMap.Salt[0]++
			options.Map = placement.NewLiveMap(otherMap)
			return signedset.NewReplica(options)
		},
		"revoked operator": func(f fixture) *signedset.Replica {
			f.RevokeCertificates("stolen")
			return f.openReplica(identity.Peer{Role: identity.RoleOperator, Name: "stolen"}, 0)
		},
		"expired operator": func(f fixture) *signedset.Replica {
			credentials, err := f.Authority.IssueWithLifetime(operatorPeer, time.Second)
			require.NoError(f.t, err)
			time.Sleep(2 * time.Second)
			return signedset.NewReplica(f.CreateOptions(credentials, 0))
		},
	}
	for name, openSigner := range signers {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, []int{4}, func(t *testing.T, f fixture) {
				require.NoError(t, f.writeContents(f.openOperator(0), createToken(0)))
				f.stopMembersFrom(signedset.ReadMemberCount + 1)
				for _, forged := range openSigner(f).SignEntries(createRevocation(0), createToken(1)) {
					f.startLiars(0, forged)
					reader := f.openOperator(0)
					f.requireVersion(reader, 0, 1)
					f.requireVersion(reader, 1, 0)
				}
			})
		})
	}
}

// Members 0 to 6 store the revocation. The reader reaches member 5, which lies, the honest member 6, and
// members 7 to 9, which were down.
func TestLiarsCannotHideARevocation(t *testing.T) {
	t.Run("valid signer", func(t *testing.T) { verifyLiarsHideNoRevocation(t, false) })
	t.Run("revoked signer", func(t *testing.T) { verifyLiarsHideNoRevocation(t, true) })
}

func verifyLiarsHideNoRevocation(t *testing.T, isSignerRevoked bool) {
	runWithCluster(t, []int{4}, func(t *testing.T, f fixture) {
		writer := f.openReplica(identity.Peer{Role: identity.RoleOperator, Name: "writer"}, 0)
		require.NoError(t, f.writeContents(writer, createToken(0)))
		time.Sleep(time.Minute)
		token := *writer.GetEntry(getKey(0))
		f.SetInterceptor(func(node placement.NodeID, callServer signedsettest.ServerCall) (*signedset.Reply, error) {
			if node.Member >= signedset.WriteMemberCount {
				return nil, signedset.ErrNoQuorum
			}
			return callServer()
		})
		if isSignerRevoked {
			f.RevokeCertificates("writer")
		}
		require.NoError(t, f.writeContents(writer, createRevocation(0)))
		for _, node := range signedsettest.ListNodes(0, 1, 2, 3) {
			if node.Member < 5 {
				f.StopNodes(node)
			}
		}
		f.startLiars(5, token)
		reader := f.openOperator(0)
		if err := f.readEntries(reader); err != nil {
			require.True(t, isSignerRevoked, "only a revoked signer needs a second witness: %v", err)
		} else {
			require.True(t, reader.GetEntry(getKey(0)).IsRevocation())
		}
	})
}

func TestEntriesOutliveTheCertificateOfTheirSigner(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f fixture) {
		writer := f.openReplica(identity.Peer{Role: identity.RoleOperator, Name: "writer"}, 1)
		f.IsolateSites(0)
		require.NoError(t, f.writeContents(writer, createTokens(100)...))
		f.RevokeCertificates("writer")
		f.IsolateSites()
		f.requireVersion(f.openOperator(0), 99, 1)
		time.Sleep(2 * time.Minute)
		for _, node := range signedsettest.ListNodes(0) {
			require.NotNil(t, f.GetServer(node).GetEntry(getKey(99)), "node %v", node)
		}
	})
}

func TestNodesRefuseEntriesFromARestrictedClient(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f fixture) {
		rights, err := access.ParseRights("read:*", "write:app")
		require.NoError(t, err)
		restricted := f.openReplica(identity.Peer{Role: identity.RoleClient, Rights: rights}, 0)
		require.NoError(t, f.writeContents(f.openOperator(0), createToken(0)))
		require.NoError(t, f.readEntries(restricted))
		err = restricted.WriteEntries(f.createContext(), f.openOperator(0).SignEntries(createToken(1))...)
		require.ErrorContains(t, err, "may not deliver")
		f.requireVersion(restricted, 1, 0)
	})
}

func TestRetiredAuthorityEndsItsTokensButNoRevocationOrPolicy(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f fixture) {
		previous := f.openOperator(0)
		require.NoError(t, f.writeContents(previous, createTokens(3)...))
		keyFile := f.AuthorityFile + ".next"
		require.NoError(t, identity.AddAuthority(f.AuthorityFile, keyFile))
		var err error
		f.Authority, err = identity.LoadAuthority(f.AuthorityFile, keyFile)
		require.NoError(t, err)
		f.ReloadAuthorities()
		renewed := f.openOperator(0)
		require.NoError(t, f.readEntries(renewed))
		var contents []signedset.Content
		for _, entry := range renewed.ListEntriesOfOldAuthorities() {
			contents = append(contents, entry.Content)
		}
		require.Len(t, contents, 4, "3 tokens and the voters")
		require.NoError(t, f.writeContents(renewed, contents...))
		require.Empty(t, renewed.ListEntriesOfOldAuthorities())
		token := *renewed.GetEntry(getKey(0))
		policy := signedset.Content{Key: signedset.Key{Kind: signedset.KindPolicy}, Version: 1, Payload: []byte{10}}
		require.NoError(t, f.writeContents(previous, createRevocation(0), createToken(3), policy))
		forgedPolicy := previous.SignEntries(signedset.Content{Key: policy.Key, Version: 2, Payload: []byte{1}})[0]
		f.requireVersion(renewed, 3, 1)

		require.NoError(t, identity.RetireAuthorities(f.AuthorityFile))
		require.ErrorIs(t, f.readEntries(f.openOperator(0)), signedset.ErrUntrusted, "the nodes trust both")
		f.ReloadAuthorities()
		f.stopMembersFrom(signedset.ReadMemberCount)
		f.startLiars(0, token)
		for _, reader := range []*signedset.Replica{renewed, f.openOperator(0)} {
			f.requireVersion(reader, 0, signedset.RevokedVersion)
			f.requireVersion(reader, 1, 1)
			f.requireVersion(reader, 3, 0)
			require.NotNil(t, reader.GetEntry(policy.Key))
		}
		rights, err := access.ParseRights("read+write:*")
		require.NoError(t, err)
		maintainer := f.openReplica(identity.Peer{Role: identity.RoleClient, Rights: rights}, 0)
		require.NoError(t, f.readEntries(maintainer))
		require.ErrorContains(t, maintainer.WriteEntries(f.createContext(), forgedPolicy), "may not deliver a policy")
		f.startLiars(0, forgedPolicy)
		reader := f.openOperator(0)
		require.ErrorIs(t, f.readEntries(reader), signedset.ErrNoQuorum, "one node confirms no entry of that authority")
		require.Equal(t, policy, reader.GetEntry(policy.Key).Content)
	})
}

func TestReplacementOfALiarCountsAgain(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f fixture) {
		require.NoError(t, f.writeContents(f.openOperator(0), createToken(0)))
		f.RevokeCertificates("stolen")
		thief := f.openReplica(identity.Peer{Role: identity.RoleOperator, Name: "stolen"}, 0)
		forged, reader := thief.SignEntries(createToken(1)), f.openOperator(0)
		f.stopMembersFrom(signedset.ReadMemberCount + 1)
		f.startLiars(0, forged...)
		f.requireVersion(reader, 1, 0)

		f.SetInterceptor(nil)
		f.RestartNodes(map[placement.NodeID]signedsettest.Disk{{Group: 0}: nil, {Group: 1}: nil, {Group: 2}: nil})
		time.Sleep(operationTimeout)
		f.stopMembersFrom(signedset.ReadMemberCount)
		f.requireVersion(reader, 1, 0)

		// The replaced liar is no witness for the next one.
		f.startLiars(1, forged...)
		f.IsolateSites(0, 1, 2)
		require.ErrorIs(t, f.readEntries(reader), signedset.ErrNoQuorum)
		require.Nil(t, reader.GetEntry(getKey(1)))
	})
}

func TestReplacedLiarIsNoWitnessBeforeItsReplacementAnswers(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f fixture) {
		require.NoError(t, f.writeContents(f.openOperator(0), createToken(0)))
		f.RevokeCertificates("stolen")
		thief := f.openReplica(identity.Peer{Role: identity.RoleOperator, Name: "stolen"}, 0)
		forged, reader := thief.SignEntries(createToken(1)), f.openOperator(0)
		f.stopMembersFrom(signedset.ReadMemberCount)
		f.startLiars(0, forged...)
		require.ErrorIs(t, f.readEntries(reader), signedset.ErrNoQuorum)

		f.SetInterceptor(nil)
		f.RestartNodes(f.CopyDisks(signedsettest.ListNodes(0, 1, 2, 3)...))
		time.Sleep(operationTimeout)
		f.stopMembersFrom(signedset.ReadMemberCount + 2)
		f.StopNodes(placement.NodeID{Group: 0}, placement.NodeID{Group: 1}, placement.NodeID{Group: 2}, placement.NodeID{Group: 3})
		f.startLiars(1, forged...)
		// Members 2 to 6 are a quorum. Without member 6, the read must wait for the liar.
		f.requireVersion(reader, 0, 1)
		f.stopMembersFrom(signedset.ReadMemberCount + 1)
		err := f.readEntries(reader)
		require.Nil(t, reader.GetEntry(getKey(1)))
		require.ErrorIs(t, err, signedset.ErrNoQuorum)
	})
}

func TestLateWitnessConfirmsAnEntryOfARevokedSigner(t *testing.T) {
	for name, isFirstWitnessInterrupted := range map[string]bool{"first answers throughout": false, "first returns last": true} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, []int{4}, func(t *testing.T, f fixture) {
				require.NoError(t, f.writeContents(f.openOperator(0), createToken(0)))
				f.RevokeCertificates("former")
				entries := f.openReplica(identity.Peer{Role: identity.RoleOperator, Name: "former"}, 0).SignEntries(createToken(1))
				f.stopMembersFrom(signedset.ReadMemberCount)
				startedAt := time.Now()
				var reportedNodes sync.Map
				f.SetInterceptor(func(node placement.NodeID, callServer signedsettest.ServerCall) (*signedset.Reply, error) {
					elapsed := time.Since(startedAt)
					isInterrupted := isFirstWitnessInterrupted && elapsed > time.Second && elapsed < 16*time.Second
					if node.Member == 0 && isInterrupted || node.Member == 1 && elapsed < 12*time.Second {
						return nil, io.EOF
					}
					reply, err := callServer()
					// The cursor of the reader makes an honest node report an entry only once.
					if _, hasReported := reportedNodes.LoadOrStore(node, true); err == nil && node.Member < 2 && !hasReported {
						reply.SetEntries(entries...)
					}
					return reply, err
				})
				f.requireVersion(f.openOperator(0), 1, 1)
			})
		})
	}
}

// No later map could replace such voters, even after the revocation of the gateway's certificate.
func TestNodesRefuseVotersOfAnUnknownMap(t *testing.T) {
	for name, forgedMap := range map[string]*placement.Map{
		"later version": signedsettest.CreateMap(math.MaxInt64, 4), "unknown groups": signedsettest.CreateMap(1, 12),
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, []int{4}, func(t *testing.T, f fixture) {
				require.NoError(t, f.writeContents(f.openOperator(0), createToken(0)))
				f.InstallMap(signedsettest.CreateMap(1, 4))
				gateway := f.openReplica(identity.Peer{Role: identity.RoleClient, Rights: access.GetFullRights()}, 0)
				err := f.writeContents(gateway, signedset.CreateCompleteVoters(forgedMap))
				f.requireVersion(f.openOperator(0), 0, 1)
				require.ErrorContains(t, err, "the node has cluster map version 1")
			})
		})
	}
}
