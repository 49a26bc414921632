package token

import (
	"bytes"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/cluster/signedset"
	"github.com/wayward-custody/sharevault/internal/cluster/signedset/signedsettest"
	"github.com/wayward-custody/sharevault/internal/core/access"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

func TestTokenWorksFromCreationUntilRevocation(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f *fixture) {
		verifier := f.startVerifier(testGateway, 0)
		otherText, _ := f.createToken(0)
		text, record := f.createToken(0)
		actual, err := verifier.VerifyToken(t.Context(), text)
		require.NoError(t, err)
		require.Equal(t, record, actual)
		startedAt := time.Now()
		f.requireVerdict(verifier, text, nil)
		for _, invalidText := range []string{"", record.Accessor, text[:len(text)-1], strings.ToUpper(text)} {
			f.requireVerdict(verifier, invalidText, ErrUnknown)
		}
		require.Zero(t, time.Since(startedAt), "known and malformed tokens need no round trip")
		for _, disk := range f.CopyDisks(signedsettest.ListNodes(0)...) {
			for _, value := range disk {
				require.False(t, bytes.Contains(value, []byte(text[len(textPrefix):])), "a node holds the token")
			}
		}
		f.revokeToken(record)
		time.Sleep(2 * RefreshInterval)
		f.requireVerdict(verifier, text, ErrUnknown)
		f.requireVerdict(verifier, otherText, nil)
		_, err = f.operator.RevokeToken(t.Context(), record.Accessor)
		require.ErrorIs(t, err, ErrNoAccessor)
		_, _, err = f.openRegistry(testGateway, 0).CreateToken(t.Context(), "forged", access.GetFullRights(), 0)
		require.ErrorIs(t, err, client.ErrPermissionDenied)
	})
}

func TestTokenExpiresAndIsDropped(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f *fixture) {
		text, record := f.createToken(time.Minute)
		verifier := f.startVerifier(testGateway, 0)
		time.Sleep(time.Until(record.ExpiresAt) - time.Millisecond)
		f.requireVerdict(verifier, text, nil)
		time.Sleep(time.Millisecond)
		f.requireVerdict(verifier, text, ErrExpired)
		require.Empty(t, f.listAccessors())
		f.createToken(0)
		time.Sleep(2 * RefreshInterval)
		require.Len(t, verifier.replica.ListEntries(signedset.KindToken), 1)
	})
}

func TestFastOperatorClockDropsNoValidToken(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f *fixture) {
		f.createToken(time.Second)
		_, valid := f.createToken(time.Minute)
		time.Sleep(2 * time.Minute)
		// The nodes' clocks are behind the operator's.
		f.SetInterceptor(func(_ placement.NodeID, callServer signedsettest.ServerCall) (*signedset.Reply, error) {
			reply, err := callServer()
			if err == nil {
				reply.UnixMilliseconds -= 90_000
			}
			return reply, err
		})
		require.NoError(t, f.operator.SignTable(t.Context()))
		require.Equal(t, []string{valid.Accessor}, f.listAccessors())
	})
}

func TestRevocationTakesEffectWithinMaxAgeDespiteFaults(t *testing.T) {
	// Each fault affects the gateway in site 0.
	faults := map[string]func(*fixture){
		"isolated site":   func(f *fixture) { f.IsolateSites(0) },
		"isolated region": func(f *fixture) { f.IsolateSites(0, 1) },
		// The read starts before the revocation and returns after it. No later one succeeds.
		"delayed replies": func(f *fixture) {
			f.SetInterceptor(func(_ placement.NodeID, callServer signedsettest.ServerCall) (*signedset.Reply, error) {
				reply, err := callServer()
				time.Sleep(client.DefaultTimeout - RefreshInterval)
				return reply, err
			})
			time.Sleep(2 * RefreshInterval)
			f.SetInterceptor(nil)
			f.IsolateSites(0)
		},
	}
	for name, startFault := range faults {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, []int{2, 2, 2}, func(t *testing.T, f *fixture) {
				validText, _ := f.createToken(0)
				text, record := f.createToken(0)
				verifier := f.startVerifier(testGateway, 0)
				f.requireVerdict(verifier, text, nil)
				startFault(f)
				f.revokeToken(record)
				deadline := time.Now().Add(DefaultMaxAge)
				connected := f.startVerifier(testGateway, 3)
				newText, _ := f.createToken(0)
				f.requireVerdict(connected, text, ErrUnknown)
				f.requireVerdict(connected, newText, nil)
				time.Sleep(DefaultMaxAge / 2)
				f.requireVerdict(verifier, validText, nil)
				time.Sleep(time.Until(deadline))
				f.requireVerdict(verifier, text, ErrUnavailable)
				require.False(t, verifier.IsCurrent())
				f.requireVerdict(connected, validText, nil)
				f.IsolateSites()
				time.Sleep(DefaultMaxAge)
				f.requireVerdict(verifier, validText, nil)
				f.requireVerdict(verifier, text, ErrUnknown)
			})
		})
	}
}

func TestRepeatedRevocationCompletesAnInterruptedOne(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f *fixture) {
		text, record := f.createToken(0)
		f.IsolateSites(2, 3)
		_, err := f.operator.RevokeToken(t.Context(), record.Accessor)
		require.ErrorIs(t, err, client.ErrIndeterminate)
		_, err = f.operator.RevokeToken(t.Context(), record.Accessor)
		require.ErrorIs(t, err, client.ErrIndeterminate, "a revocation in half of the sites is not done")
		f.IsolateSites()
		_, err = f.operator.RevokeToken(t.Context(), record.Accessor)
		require.ErrorIs(t, err, ErrNoAccessor)
		f.IsolateSites(2, 3)
		f.requireVerdict(f.startVerifier(testGateway, 0), text, ErrUnknown)
	})
}

func TestRollbackOfAllNodesRestoresNoTokenAtARunningGateway(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f *fixture) {
		text, _ := f.createToken(0)
		disks, verifier := f.CopyDisks(signedsettest.ListNodes(0, 1, 2, 3)...), f.startVerifier(testGateway, 0)
		require.NoError(t, f.operator.RevokeAllTokens(t.Context()))
		time.Sleep(2 * RefreshInterval)
		f.RestartNodes(disks)
		time.Sleep(DefaultMaxAge)
		f.requireVerdict(verifier, text, ErrUnknown)
		newText, _ := f.createToken(0)
		f.requireVerdict(verifier, newText, nil)
	})
}

func TestGatewayMakesAddedSitesVote(t *testing.T) {
	runWithCluster(t, []int{4}, func(_ *testing.T, f *fixture) {
		text, _ := f.createToken(0)
		verifier := f.startVerifier(testGateway, 8)
		f.InstallMap(signedsettest.CreateMap(1, 9))
		time.Sleep(5 * RefreshInterval)
		f.IsolateSites(0, 1, 2, 3)
		time.Sleep(2 * DefaultMaxAge)
		f.requireVerdict(verifier, text, nil)
	})
}

func TestUnknownTokensCauseFewReads(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f *fixture) {
		f.createToken(0)
		verifier := f.startVerifier(testGateway, 0)
		f.CallCount.Store(0)
		var requests sync.WaitGroup
		for range 1000 {
			requests.Go(func() {
				if _, err := verifier.VerifyToken(t.Context(), generateText()); err == nil {
					t.Error("an unknown token was accepted")
				}
			})
			time.Sleep(time.Millisecond)
		}
		requests.Wait()
		const callsPerRead = 2 * signedset.ReadMemberCount
		require.LessOrEqual(t, f.CallCount.Load(), callsPerRead*(int64(time.Second/minRefreshInterval)+2))
	})
}

func TestConcurrentChangesAllApply(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f *fixture) {
		const tokenCount = 10
		f.createToken(0)
		var operators sync.WaitGroup
		operators.Go(func() { require.NoError(t, f.operator.RevokeAllTokens(t.Context())) })
		operators.Go(func() { require.NoError(t, f.operator.SignTable(t.Context())) })
		for index := range tokenCount {
			operators.Go(func() {
				_, record, err := f.operator.CreateToken(t.Context(), fmt.Sprint(index%2), access.GetFullRights(), 0)
				if err == nil && index%2 == 1 {
					_, err = f.operator.RevokeToken(t.Context(), record.Accessor)
				}
				require.NoError(t, err)
			})
		}
		operators.Wait()
		records, err := f.operator.ListTokens(t.Context())
		require.NoError(t, err)
		require.Len(t, records, tokenCount/2)
		for _, record := range records {
			require.Equal(t, "0", record.Name)
		}
	})
}

func TestTokensExceedTheSizeOfASecret(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f *fixture) {
		rights, err := access.ParseRights("read:" + strings.Repeat("a", 4000))
		require.NoError(t, err)
		var record Record
		for range client.MaxSecretSize/4000 + 1 {
			_, record, err = f.operator.CreateToken(t.Context(), "large", rights, 0)
			require.NoError(t, err)
		}
		f.operator = f.openRegistry(identity.Peer{Role: identity.RoleOperator, Name: strings.Repeat("n", 255)}, 0)
		f.revokeToken(record)
		require.NoError(t, f.operator.SignTable(t.Context()))
		require.Len(t, f.listAccessors(), client.MaxSecretSize/4000)
	})
}

func BenchmarkVerifyToken(b *testing.B) {
	f := newFixture(b, 4)
	text, _ := f.createToken(time.Hour)
	verifier := f.startVerifier(testGateway, 0)
	f.requireVerdict(verifier, text, nil)
	for b.Loop() {
		if _, err := verifier.VerifyToken(b.Context(), text); err != nil {
			b.Fatal(err)
		}
	}
}

func TestTokenKeepsItsLimits(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f *fixture) {
		prefixes, err := ParseCIDRs([]string{"192.0.2.0/24", "2001:db8::/32", "0.0.0.0/0"})
		require.NoError(t, err)
		limits := Limits{RateLimit: 50, BoundCIDRs: prefixes}
		text, _, err := f.operator.CreateLimitedToken(t.Context(), "limited", access.GetFullRights(), 0, limits)
		require.NoError(t, err)
		actual, err := f.startVerifier(testGateway, 0).VerifyToken(t.Context(), text)
		require.NoError(t, err)
		require.Equal(t, limits, actual.Limits)
	})
}

func TestEntryOfVersion1IsATokenWithoutLimits(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f *fixture) {
		text := generateText()
		tokenDigest, _ := hashText(text)
		content := signedset.Content{Key: tokenDigest.getKey(), Version: 1}
		content.Payload = []byte(string(tokenDigest[:]) + "\x03old\x06read:a\x01\x00\x00")
		require.NoError(t, writeContents(t.Context(), f.operator.Store.OpenSignedSet(), content))
		actual, err := f.startVerifier(testGateway, 0).VerifyToken(t.Context(), text)
		require.NoError(t, err)
		require.Equal(t, "read:a", actual.Rights.String())
	})
}
