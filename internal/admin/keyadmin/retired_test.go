package keyadmin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/admin/provision"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/redundancy/keyscan"
	"github.com/wayward-custody/sharevault/internal/redundancy/retirement"
	"github.com/wayward-custody/sharevault/internal/tests/knownbugtest"
)

const day = 24 * time.Hour

// retiredKeyCase describes a cluster in which member 0 of group 0 was replaced 8 days ago.
type retiredKeyCase struct {
	RetiredKeyOptions
	t        *testing.T
	fileName string
	members  retirement.GroupState
	holders  placement.MemberSet
	scanErr  error
}

func getTimeBefore(age time.Duration) register.Timestamp {
	return register.Timestamp(time.Now().Add(-age).UnixMicro())
}

func newRetiredKeyCase(t *testing.T) *retiredKeyCase {
	c := &retiredKeyCase{t: t, fileName: "node-0-0-0.incarnation-1.nodekey"}
	sites, groups := make([]placement.Site, placement.StripeCount), make([]placement.Group, placement.StripeCount)
	for site := range sites {
		sites[site], groups[site].Site = placement.Site{Name: fmt.Sprint(site), Region: fmt.Sprint(site)}, site
		for member := range placement.GroupSize {
			groups[site].Addresses[member] = fmt.Sprintf("127.0.%d.%d:1", site, 1+member)
		}
	}
	clusterMap, err := placement.NewMap(make([]byte, placement.SaltSize), sites, groups)
	require.NoError(t, err)
	content, err := json.Marshal(clusterMap)
	require.NoError(t, err)
	c.Directory, c.Map, c.Call = t.TempDir(), clusterMap, c.callNode
	require.NoError(t, os.WriteFile(filepath.Join(c.Directory, provision.MapFile), content, 0o600))
	retiredAt := getTimeBefore(8 * 24 * time.Hour)
	c.members[0] = retirement.MemberState{Incarnation: 2, RetiredAt: retiredAt, DiskCreatedAt: retiredAt}
	return c
}

func (c *retiredKeyCase) replaceMember(member int, incarnation placement.Incarnation, age time.Duration) {
	instant := getTimeBefore(age)
	c.members[member] = retirement.MemberState{Incarnation: incarnation, RetiredAt: instant, DiskCreatedAt: instant}
}

// replaceOthers gives massRetirementCount members other than 0 new disks, one after another from firstAge on.
func (c *retiredKeyCase) replaceOthers(incarnation placement.Incarnation, firstAge, interval time.Duration) {
	for index := range massRetirementCount {
		c.replaceMember(1+index, incarnation, firstAge-time.Duration(index)*interval)
	}
}

// surveyMembers records the present members, as each `node wait` does.
func (c *retiredKeyCase) surveyMembers() {
	_, err := updateLossHistory(c.Directory, retirement.Table{c.members})
	require.NoError(c.t, err)
}

// bootstrapMembers gives all members their first disks, and records them as `bootstrap` does.
func (c *retiredKeyCase) bootstrapMembers(age time.Duration) {
	later := c.members[0]
	for member := range c.members {
		c.replaceMember(member, 1, age)
	}
	require.NoError(c.t, RecordFirstDisks(c.t.Context(), c.RetiredKeyOptions))
	c.members[0] = later
}

// surveyFirstIncarnation records a survey of the given age, in which the replaced machine still served.
func (c *retiredKeyCase) surveyFirstIncarnation(age time.Duration) {
	members, createdAt := c.members, getTimeBefore(30*day)
	members[0] = retirement.MemberState{Incarnation: 1, RetiredAt: createdAt, DiskCreatedAt: createdAt}
	_, err := changeLossHistory(c.Directory, func(history *lossHistory) { history.addTable(retirement.Table{members}, getTimeBefore(age)) })
	require.NoError(c.t, err)
}

func (c *retiredKeyCase) callNode(
	_ context.Context,
	_ placement.NodeID,
	request protocol.Request,
	reply codec.Message,
) error {
	if request.GetType() == protocol.TypeRetirementReport {
		return codec.Decode(codec.Encode(&retirement.Report{Members: c.members, IsCurrent: true}), reply)
	}
	page := &retirement.HoldersReply{Next: keyscan.End, Holders: []placement.MemberSet{c.holders}}
	return errors.Join(c.scanErr, codec.Decode(codec.Encode(page), reply))
}

func TestDestroyRetiredKeys(t *testing.T) {
	retireMembers := func(c *retiredKeyCase) {
		for member := range massRetirementCount {
			c.members[member] = c.members[0]
		}
	}
	testCases := []struct {
		name    string
		prepare func(*retiredKeyCase)
		// expectedObstacle is empty if the key must be destroyed.
		expectedObstacle string
	}{
		{"no write remains", func(c *retiredKeyCase) { c.holders = 0b10 }, ""},
		{"a write remains", func(c *retiredKeyCase) { c.holders = 0b01 }, "may hold items"},
		{"the scan fails", func(c *retiredKeyCase) { c.scanErr = errors.New("timeout") }, "timeout"},
		{"the replacement has not joined", func(c *retiredKeyCase) { c.members[0].Incarnation = 1 }, "no later machine"},
		{"another cluster", func(c *retiredKeyCase) { c.Map.Salt[0]++ }, "another cluster"},
		{"another file", func(c *retiredKeyCase) { c.fileName = "notes.txt" }, "not a node key"},
		{"another node", func(c *retiredKeyCase) { c.fileName = "node-9-0-0.incarnation-1.nodekey" }, "has no node"},
		{
			"bundle key of the present disk",
			func(c *retiredKeyCase) { c.fileName = "node-0-0-0.bundle-1.nodekey" },
			"no later machine",
		},
		{"bundle key of an earlier disk", func(c *retiredKeyCase) {
			c.fileName, c.members[0].DiskCreatedAt = "node-0-0-0.bundle-1.nodekey", getTimeBefore(-time.Hour)
		}, ""},
		{"recent", func(c *retiredKeyCase) { c.replaceMember(0, 2, time.Hour) }, ""},
		{"mass retirement", retireMembers, "--accept-data-loss"},
		{"accepted mass retirement", func(c *retiredKeyCase) { c.AcceptsDataLoss = true; retireMembers(c) }, ""},
		{"a write remains after an accepted mass retirement", func(c *retiredKeyCase) {
			c.AcceptsDataLoss, c.holders = true, 0b01
			retireMembers(c)
		}, "may hold items"},
		{"removed group", func(c *retiredKeyCase) {
			c.Map.Groups[0].State = placement.GroupRemoved
		}, "--accept-data-loss"},
		{"accepted removed group", func(c *retiredKeyCase) {
			c.AcceptsDataLoss, c.Map.Groups[0].State = true, placement.GroupRemoved
		}, ""},
		{"unattended", func(c *retiredKeyCase) { c.IsUnattended = true }, ""},
		{"unattended and recent", func(c *retiredKeyCase) {
			c.IsUnattended, c.members[0].RetiredAt = true, getTimeBefore(time.Hour)
		}, "in the last"},
		{
			"unattended mass retirement",
			func(c *retiredKeyCase) { c.IsUnattended = true; retireMembers(c) },
			"5 or more members",
		},
		{"mass retirement, and a later replacement", func(c *retiredKeyCase) {
			retireMembers(c)
			c.surveyMembers()
			c.replaceMember(0, 3, 5*day)
			c.replaceMember(1, 3, 3*day)
		}, "5 or more members"},
		{"mass retirement, and a later replacement before the first survey", func(c *retiredKeyCase) {
			retireMembers(c)
			c.replaceMember(1, 3, 3*day)
		}, "5 or more members"},
		{"mass retirement after that of the key", func(c *retiredKeyCase) { c.replaceOthers(2, 3*day, 0) }, "5 or more members"},
		{"mass retirement before that of the key", func(c *retiredKeyCase) { c.replaceOthers(2, 10*day, 0) }, ""},
		{"wiped disks after the retirement", func(c *retiredKeyCase) {
			c.replaceOthers(1, 20*day, 0)
			c.surveyMembers()
			c.replaceOthers(1, 3*day, 0)
		}, "5 or more members"},
		{"wiped disks before the first survey", func(c *retiredKeyCase) {
			c.replaceMember(0, 2, -day)
			c.replaceOthers(1, -day+time.Second, 0)
		}, "5 or more members"},
		{"first disks just before the retirement", func(c *retiredKeyCase) { c.bootstrapMembers(8*day + time.Minute) }, ""},
		{"unrecorded disks just before the retirement", func(c *retiredKeyCase) {
			c.replaceOthers(1, 8*day+time.Minute, 0)
		}, "5 or more members"},
		{"unrecorded disks long before the retirement", func(c *retiredKeyCase) { c.replaceOthers(1, 10*day, 0) }, ""},
		{"wiped disks just before the first retirement", func(c *retiredKeyCase) {
			c.bootstrapMembers(8*day + 2*time.Minute)
			c.replaceOthers(1, 8*day+time.Minute, 0)
		}, "5 or more members"},
		{"wiped disks days before a late replacement", func(c *retiredKeyCase) {
			c.surveyFirstIncarnation(20 * day)
			c.replaceOthers(1, 10*day, 0)
		}, "5 or more members"},
		{"wiped disks days before the member last served", func(c *retiredKeyCase) {
			c.replaceOthers(1, 12*day, 0)
			c.surveyFirstIncarnation(9 * day)
		}, ""},
		{"a second bootstrap just before the first retirement", func(c *retiredKeyCase) {
			c.bootstrapMembers(20 * day)
			c.bootstrapMembers(8*day + time.Minute)
		}, "5 or more members"},
		// In these cases the key's file is renamed now, so a negative age follows the first replacement.
		{"first disks, and two replacements before the first survey", func(c *retiredKeyCase) {
			c.bootstrapMembers(time.Minute)
			c.replaceMember(0, 3, -6*day)
		}, ""},
		{"unrecorded disks, and two replacements before the first survey", func(c *retiredKeyCase) {
			c.replaceOthers(1, time.Minute, time.Second)
			c.replaceMember(0, 3, -6*day)
		}, "5 or more members"},
		{"first disks, and a wipe between two replacements before the first survey", func(c *retiredKeyCase) {
			c.bootstrapMembers(20 * day)
			c.replaceOthers(1, -time.Minute, 0)
			c.replaceMember(0, 3, -6*day)
		}, "5 or more members"},
		{"wiped disks between two replacements before the first survey", func(c *retiredKeyCase) {
			c.replaceOthers(1, -time.Minute, 0)
			c.replaceMember(0, 3, -6*day)
		}, "5 or more members"},
		{"wiped disks beside an older one, and two replacements before the first survey", func(c *retiredKeyCase) {
			c.replaceMember(9, 1, time.Hour)
			c.replaceOthers(1, time.Minute, 0)
			c.replaceMember(0, 3, -6*day)
		}, "5 or more members"},
		{"the file was copied after two replacements before the first survey", func(c *retiredKeyCase) {
			c.replaceOthers(1, 9*day, 0)
			c.replaceMember(0, 3, 8*day)
		}, "5 or more members"},
		{"rollback a minute after a surveyed replacement", func(c *retiredKeyCase) {
			c.surveyMembers()
			c.members[0].RetiredAt = getTimeBefore(8*day - time.Minute)
		}, "snapshots"},
		{"replaced observers date the retirement by the new disk", func(c *retiredKeyCase) {
			c.members[0].RetiredAt = getTimeBefore(9 * day)
			c.surveyMembers()
			c.members[0].RetiredAt = c.members[0].DiskCreatedAt
		}, ""},
		{"replacements on different days", func(c *retiredKeyCase) {
			c.replaceOthers(2, 30*day, day)
			c.surveyMembers()
			c.replaceOthers(3, 7*day, day)
		}, ""},
		{"the group has noticed the replacement again", func(c *retiredKeyCase) {
			c.members[0].RetiredAt = getTimeBefore(3 * day)
		}, "snapshots"},
		{"rollback, and a later replacement", func(c *retiredKeyCase) {
			c.members[0].RetiredAt = getTimeBefore(3 * day)
			c.surveyMembers()
			c.replaceMember(0, 3, day)
		}, "snapshots"},
		{"accepted rollback", func(c *retiredKeyCase) { c.AcceptsDataLoss, c.members[0].RetiredAt = true, getTimeBefore(day) }, ""},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			c := newRetiredKeyCase(t)
			testCase.prepare(c)
			file, link := filepath.Join(c.Directory, "keys", "retired", c.fileName), filepath.Join(c.Directory, "link")
			require.NoError(t, os.MkdirAll(filepath.Dir(file), 0o700))
			require.NoError(t, errors.Join(os.WriteFile(file, []byte("key"), 0o600), os.Link(file, link)))
			keys, err := DestroyRetiredKeys(t.Context(), c.RetiredKeyOptions)
			content, readErr := os.ReadFile(link)
			require.NoError(t, readErr)
			if testCase.expectedObstacle == "" {
				require.NoError(t, err)
				require.True(t, keys[0].IsDestroyed)
				require.NoFileExists(t, file)
				require.Equal(t, []byte{0, 0, 0}, content)
				return
			}
			if err == nil {
				err = errors.New(keys[0].Reason)
			}
			require.ErrorContains(t, err, testCase.expectedObstacle)
			require.FileExists(t, file)
			require.Equal(t, "key", string(content))
		})
	}
}

// The machine died in the wipe, but its group dates that by the replacement.
func TestKeyOfAnUnsurveyedMachineIsDestroyedAfterAnEarlierWipe(t *testing.T) {
	c := newRetiredKeyCase(t)
	c.replaceOthers(1, 10*day, 0)
	file := filepath.Join(c.Directory, "keys", "retired", c.fileName)
	require.NoError(t, errors.Join(os.MkdirAll(filepath.Dir(file), 0o700), os.WriteFile(file, []byte("key"), 0o600)))
	keys, err := DestroyRetiredKeys(t.Context(), c.RetiredKeyOptions)
	require.NoError(t, err)
	knownbugtest.ExpectSymptom(t, "unsurveyed-machine-loses-key-after-wipe", keys[0].IsDestroyed, "the result is %+v", keys[0])
}
