package migrate

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/tests/clienttest"
	"github.com/wayward-custody/sharevault/internal/tests/seedtest"
)

// modelPath is what the operations of one incarnation have left at a path. Each put and each label is unique.
type modelPath struct {
	// values has an element for each version.
	values    []string
	isDeleted bool
	label     string
	// destroyedTexts holds the destroyed values and the purged labels.
	destroyedTexts []string
	// isLost is true in a prediction if only a backup before the selected chain has a secret.
	isLost bool
}

func (p modelPath) getValue() string {
	if len(p.values) == 0 || p.isDeleted {
		return ""
	}
	return p.values[len(p.values)-1]
}

// modelSnapshot is the state of a path at the export of its segment.
type modelSnapshot struct {
	modelPath
	// runNumber counts the runs of all exports. fullRunNumber is that of the chain's full backup.
	runNumber, fullRunNumber int
	isWritten                bool
}

type modelBackup struct {
	name, previousName string
	// snapshots has the paths of the finished segments.
	snapshots  map[string]modelSnapshot
	isComplete bool
}

// restoreModel predicts each restore from the operations alone, without a number, a clock or a backup's records.
type restoreModel struct {
	*mockCluster
	random    *rand.Rand
	pathNames []string
	paths     map[string]modelPath
	backups   []*modelBackup
	// runEndTimes has an element for each run of an export.
	runEndTimes []time.Time
	fileSource  Source
	filePaths   map[string]modelPath
	textCount   int
}

func (m *restoreModel) changePath() {
	name := m.pathNames[m.random.IntN(len(m.pathNames))]
	path := m.paths[name]
	path.values, path.destroyedTexts = slices.Clone(path.values), slices.Clone(path.destroyedTexts)
	m.textCount++
	switch text, choice := fmt.Sprint("text", m.textCount), m.random.IntN(12); {
	case choice < 5:
		m.applyChanges(name + "=" + text)
		path.values, path.isDeleted = append(path.values, text), false
	case choice < 7:
		labels, err := client.NewCustomMetadata(map[string]string{"label": text})
		require.NoError(m.t, err)
		require.NoError(m.t, m.UpdateSettings(m.t.Context(), name, client.SettingsChange{CustomMetadata: &labels}))
		m.addCommits(name)
		path.label = text
	case choice == 7:
		m.applyChanges("purge " + name)
		path.isDeleted, path.label, path.destroyedTexts = true, "", slices.Concat(path.destroyedTexts, path.values, []string{path.label})
	case len(path.values) == 0:
		return
	case choice == 8:
		m.applyChanges("delete " + name)
		path.isDeleted = true
	case choice == 9 && !slices.Contains(path.destroyedTexts, path.values[len(path.values)-1]):
		m.applyChanges("undelete " + name)
		path.isDeleted = false
	default:
		index := m.random.IntN(len(path.values))
		m.destroyVersion(name, uint64(index+1))
		path.isDeleted = path.isDeleted || index == len(path.values)-1
		path.destroyedTexts = append(path.destroyedTexts, path.values[index])
	}
	m.paths[name] = path
}

// cancelingStore cancels an export at a read.
type cancelingStore struct {
	Store
	remainingCount *atomic.Int64
	cancel         func()
}

func (s cancelingStore) GetWithHistory(ctx context.Context, path string) (client.Secret, client.History, error) {
	if s.remainingCount.Add(-1) < 0 {
		s.cancel()
		return client.Secret{}, client.History{}, context.Canceled
	}
	return s.Store.GetWithHistory(ctx, path)
}

// runExport continues backup with any one clock wrong, and interrupts it after readCount reads.
func (m *restoreModel) runExport(backup *modelBackup, readCount int) {
	export := func() {
		ctx, cancel := context.WithCancel(context.Background())
		defer cancel()
		exporter, remainingCount := m.newExporter(backup.previousName), new(atomic.Int64)
		remainingCount.Store(int64(readCount))
		exporter.Store = cancelingStore{m.mockCluster, remainingCount, cancel}
		_, err := exporter.WriteDirectory(ctx, m.getDirectory(backup.name))
		if backup.isComplete = err == nil; err != nil {
			require.ErrorIs(m.t, err, context.Canceled)
		}
	}
	if offset := time.Duration(m.random.Int64N(int64(2*year))) - year; m.random.IntN(2) == 0 {
		m.runWithHostClock(offset, export)
	} else {
		m.runWithSiteClock(m.random.IntN(len(m.clusterMap.Sites)), offset, export)
	}
	for _, name := range m.pathNames {
		isFinished, err := isSegmentFinished(m.getDirectory(backup.name), m.getSegment(name))
		require.NoError(m.t, err)
		if _, isKnown := backup.snapshots[name]; isKnown || !isFinished {
			continue
		}
		path, isWritten := m.paths[name]
		snapshot := modelSnapshot{path, len(m.runEndTimes), len(m.runEndTimes), isWritten}
		if index := slices.IndexFunc(m.backups, func(b *modelBackup) bool { return b.name == backup.previousName }); index >= 0 {
			snapshot.fullRunNumber = m.backups[index].snapshots[name].fullRunNumber
		}
		backup.snapshots[name] = snapshot
	}
	m.runEndTimes = append(m.runEndTimes, time.Now())
	time.Sleep(time.Millisecond) // The nodes' time has whole microseconds.
}

func (m *restoreModel) listBackups(isComplete bool) (backups []*modelBackup, names []string) {
	for _, backup := range m.backups {
		if backup.isComplete == isComplete {
			backups, names = append(backups, backup), append(names, backup.name)
		}
	}
	return backups, names
}

// takeModelBackup resumes an interrupted backup, or starts a full one or an increment of any complete one.
func (m *restoreModel) takeModelBackup() {
	readCount := m.random.IntN(2 * len(m.pathNames))
	if interrupted, _ := m.listBackups(false); len(interrupted) > 0 && m.random.IntN(2) == 0 {
		m.runExport(interrupted[0], readCount)
		return
	}
	backup := &modelBackup{name: fmt.Sprint("backup", len(m.backups)), snapshots: map[string]modelSnapshot{}}
	if _, names := m.listBackups(true); m.random.IntN(3) > 0 {
		backup.previousName = names[m.random.IntN(len(names))]
	}
	m.backups = append(m.backups, backup)
	m.runExport(backup, readCount)
}

// predictState returns the newest snapshots up to a run, and what later ones show as destroyed.
func (m *restoreModel) predictState(lastRunNumber int) (paths map[string]modelPath, destroyedTexts map[string][]string) {
	paths, destroyedTexts = map[string]modelPath{}, map[string][]string{}
	backups, _ := m.listBackups(true)
	for _, name := range m.pathNames {
		newest := modelSnapshot{runNumber: -1}
		// newestVersioned has had a put or a purge. Settings alone say nothing about the value.
		newestWritten, newestVersioned := newest, newest
		for _, backup := range backups {
			snapshot := backup.snapshots[name]
			if snapshot.runNumber > lastRunNumber {
				destroyedTexts[name] = append(destroyedTexts[name], snapshot.destroyedTexts...)
				continue
			}
			if snapshot.runNumber > newest.runNumber {
				newest = snapshot
			}
			if snapshot.isWritten && snapshot.runNumber > newestWritten.runNumber {
				newestWritten = snapshot
			}
			if len(snapshot.values)+len(snapshot.destroyedTexts) > 0 && snapshot.runNumber > newestVersioned.runNumber {
				newestVersioned = snapshot
			}
		}
		if newestVersioned.getValue() != "" {
			newestVersioned.label = newestWritten.label
			newestWritten = newestVersioned
		}
		// An increment keeps what a wipe has removed, and a full backup only names it.
		if paths[name] = newestWritten.modelPath; newestWritten.runNumber < newest.fullRunNumber {
			paths[name] = modelPath{isLost: newestWritten.getValue() != ""}
		}
	}
	return paths, destroyedTexts
}

// actionLost stands for errLostBeforeBackup.
const actionLost Action = "lost"

var errInterrupted = errors.New("interrupted")

// crashingStore ends an import just before or just after one of its writes.
type crashingStore struct {
	Store
	remainingCount *atomic.Int64
}

func (s crashingStore) runWrite(write func() error) error {
	if s.remainingCount.Add(-1) < 0 {
		return errInterrupted
	}
	if err := write(); err != nil || s.remainingCount.Add(-1) >= 0 {
		return err
	}
	return errInterrupted
}

func (s crashingStore) PutIf(ctx context.Context, path string, value []byte, condition client.Condition) (metadata client.Metadata, err error) {
	err = s.runWrite(func() error {
		metadata, err = s.Store.PutIf(ctx, path, value, condition)
		return err
	})
	return metadata, err
}

func (s crashingStore) UpdateSettings(ctx context.Context, path string, change client.SettingsChange) error {
	return s.runWrite(func() error { return s.Store.UpdateSettings(ctx, path, change) })
}

// runRestore interrupts the import at each write, and repeats it until it ends. It returns the last actions.
func (m *restoreModel) runRestore(importer Importer, source Source) map[string]Action {
	var records []Record
	require.NoError(m.t, source(m.t.Context(), Position{}, func(record Record) error {
		records = append(records, record)
		return nil
	}))
	store, stateFile, hasState := importer.Store, filepath.Join(m.t.TempDir(), "state"), m.random.IntN(2) == 0
	for attempt := 0; ; attempt++ {
		if hasState {
			importer.State = openTestState(m.t, stateFile)
		}
		actions, remainingCount := map[string]Action{}, new(atomic.Int64)
		remainingCount.Store(int64(attempt % 3))
		importer.Store, importer.OnResult = crashingStore{store, remainingCount}, func(result Result) error {
			require.NotContains(m.t, actions, result.Path)
			actions[result.Path] = result.Action
			return nil
		}
		counts, _, failures, err := runImport(m.t, importer, func(_ context.Context, _ Position, emit func(Record) error) (err error) {
			for index := 0; index < len(records) && err == nil; index++ {
				record := records[index]
				record.Value = slices.Clone(record.Value)
				err = emit(record)
			}
			return err
		}, Position{})
		if !errors.Is(err, errInterrupted) {
			require.NoError(m.t, err)
			for _, name := range m.pathNames {
				if slices.Contains(failures, (&RecordError{Path: name, Cause: errLostBeforeBackup}).Error()) {
					actions[name] = actionLost
				}
			}
			require.Equal(m.t, []int{len(records), len(records)}, []int{counts.GetValidCount(), len(actions)})
			return actions
		}
	}
}

// readTexts returns the readable value and the label of path.
func (m *restoreModel) readTexts(store Store, path string) [2]string {
	secret, history, _ := store.GetWithHistory(m.t.Context(), path)
	return [2]string{string(secret.Value), history.Settings.CustomMetadata.GetEntries()["label"]}
}

// verifyRestore requires exactly the expected state at each path without a destruction. At the others, it accepts a
// named omission, and no destroyed text.
func (m *restoreModel) verifyRestore(importer Importer, source Source, expected map[string]modelPath, destroyedTexts map[string][]string) {
	previousTexts := map[string][2]string{}
	for _, name := range m.pathNames {
		previousTexts[name] = m.readTexts(importer.Store, name)
	}
	actions := m.runRestore(importer, source)
	for _, name := range m.pathNames {
		actual, path := m.readTexts(importer.Store, name), expected[name]
		require.Equal(m.t, path.isLost, actions[name] == actionLost, name)
		switch actions[name] {
		case ActionDestroyedLater, ActionKeepDeleted:
			require.NotEmpty(m.t, destroyedTexts[name], "%s is omitted", name)
			require.Equal(m.t, previousTexts[name], actual, name)
		case "", actionLost, ActionDeletedOnlyInSource:
			require.Empty(m.t, path.getValue(), name)
			require.True(m.t, path.label == "" || actions[name] != "", name)
			require.Equal(m.t, previousTexts[name], actual, name)
		default:
			require.Equal(m.t, [2]string{path.getValue(), path.label}, actual, name)
			require.False(m.t, actual[0] != "" && slices.Contains(destroyedTexts[name], actual[0]), "%s is revived", name)
			// A secret that is intact brings its settings along.
			require.False(m.t, actual[0] == "" && actual[1] != "" && slices.Contains(destroyedTexts[name], actual[1]), "%s has a purged label", name)
		}
	}
}

// selectSource returns the latest single file or the complete directories, and the state that they hold.
func (m *restoreModel) selectSource() (Source, map[string]modelPath) {
	if m.fileSource != nil && m.random.IntN(2) == 0 {
		return m.fileSource, m.filePaths
	}
	_, names := m.listBackups(true)
	paths, _ := m.predictState(len(m.runEndTimes))
	return m.openSource(ChainOptions{}, names...), paths
}

func (m *restoreModel) wipeCluster() {
	m.wipeDisks()
	m.paths = map[string]modelPath{}
	require.NoError(m.t, m.UpdatePolicy(m.t.Context(), client.PolicyChange{MaxVersions: new(1 + m.random.IntN(3))}))
	if m.random.IntN(4) == 0 {
		return
	}
	source, expected := m.selectSource()
	m.verifyRestore(Importer{Store: m.mockCluster}, source, expected, nil)
	for name, path := range expected {
		if path.getValue()+path.label != "" {
			m.paths[name] = modelPath{values: strings.Fields(path.getValue()), label: path.label}
			m.addCommits(name)
		}
	}
}

func TestRestoresFollowTheModel(t *testing.T) {
	const historyCount, stepCount = 6, 100
	for index := range historyCount {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			t.Parallel()
			m := &restoreModel{
				mockCluster: newMockCluster(t), random: seedtest.GetRandom(t), pathNames: generatePaths("p", 8),
				paths: map[string]modelPath{}, backups: []*modelBackup{{name: "first", snapshots: map[string]modelSnapshot{}}},
			}
			m.runExport(m.backups[0], 0)
			m.wipeCluster()
			for range stepCount {
				switch choice := m.random.IntN(50); {
				case choice < 5:
					m.takeModelBackup()
				case choice < 7:
					m.fileSource, m.filePaths = m.takeFileBackup(), maps.Clone(m.paths)
					maps.DeleteFunc(m.filePaths, func(_ string, path modelPath) bool { return path.getValue() == "" })
				case choice < 8:
					m.wipeCluster()
				default:
					m.changePath()
				}
			}
			_, names := m.listBackups(true)
			for _, runNumber := range []int{m.random.IntN(len(m.runEndTimes)), len(m.runEndTimes) - 1} {
				expected, destroyedTexts := m.predictState(runNumber)
				source := m.openSource(ChainOptions{AsOf: m.runEndTimes[runNumber]}, names...)
				m.verifyRestore(Importer{Store: new(clienttest.MemoryStore)}, source, expected, destroyedTexts)
			}
			source, expected := m.selectSource()
			m.verifyRestore(Importer{Store: new(clienttest.MemoryStore)}, source, expected, nil)
			destroyedTexts := map[string][]string{}
			for name, path := range m.paths {
				destroyedTexts[name] = path.destroyedTexts
			}
			m.verifyRestore(Importer{Store: m.mockCluster, ShouldOverwrite: true, ShouldRestore: true}, source, expected, destroyedTexts)
		})
	}
}
