package recording

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"encoding/gob"
	"errors"
	"io"
	"os"
	"path/filepath"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/diskformat"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/server/timeline"
)

const (
	// maxSampleInterval makes the timeline cover up to 4 h 16 min.
	maxSampleInterval = 64 * time.Second
	saveInterval      = 5 * time.Second
	timelineFile      = "timeline.gob.gz"
)

// storedTimeline is the content of timelineFile.
type storedTimeline struct {
	Version    int
	Recovery   ledger.Moment
	LastIndex  region.LedgerIndex
	Series     *timeline.Series // nil before the first entry
	Milestones []milestone
}

// sampler keeps the timeline of the latest recovery.
type sampler struct {
	storedTimeline
	plan         *plan.Plan
	nextSaveTime clock.Instant
}

// isAhead reports whether the series already has the entries after state, as during the replay of the log.
func (s *sampler) isAhead(state *ledger.State) bool { return s.LastIndex > state.Index() }

// advance finishes the samples that end by ledgerTime. It returns a copy of the timeline if that is due to be saved.
func (s *sampler) advance(state *ledger.State, ledgerTime time.Duration) *storedTimeline {
	if s.isAhead(state) {
		return nil
	}
	if s.LastIndex < state.Index() || s.plan == nil {
		s.followRecovery(state)
		if s.LastIndex < state.Index() {
			s.Milestones = s.addGap(state)
		}
		s.Series.Skip(state.Time() - s.Recovery.Time)
		s.samplePower(state)
	}
	if ledgerTime-s.Recovery.Time < s.Series.GetEnd() {
		return nil
	}
	counts := countProgress(state)
	s.Series.SetCounts(counts)
	s.Milestones = s.addMilestone(state, counts)
	s.Series.Advance(ledgerTime - s.Recovery.Time)
	if clock.Now() < s.nextSaveTime {
		return nil
	}
	s.nextSaveTime = clock.Now().Add(saveInterval)
	return &storedTimeline{timelineVersion, s.Recovery, s.LastIndex, s.Series.Clone(), s.Milestones}
}

func (s *sampler) followRecovery(state *ledger.State) {
	if s.Series == nil || s.Recovery != state.RecoveryStart() || s.plan == nil && !column.AreBelow(s.Series.Domains, len(state.Plan().Domains)) {
		s.Recovery, s.Series = state.RecoveryStart(), timeline.NewSeries(state.Plan(), maxSampleInterval)
		s.Milestones = nil
		s.Series.BeginAt(state.Time() - s.Recovery.Time)
	}
	if s.plan != state.Plan() {
		s.plan = state.Plan()
		s.Series.AddDomains(s.plan)
	}
}

func (s *sampler) samplePower(state *ledger.State) {
	if s.isAhead(state) {
		return
	}
	s.followRecovery(state)
	s.LastIndex = state.Index()
	s.setPower(state)
}

func (s *sampler) setPower(state *ledger.State) {
	for index, id := range s.Series.Domains {
		s.Series.SetPower(index, timeline.Power{Draw: state.GetDraw(id), Budget: state.GetBudget(id)})
	}
}

// countProgress visits every machine and service. It counts declared instances only.
func countProgress(state *ledger.State) (counts timeline.Counts) {
	ready := state.ReadySet()
	for id := range region.MachineID(len(state.Plan().Machines)) {
		if ready.IsConfirmed(id) {
			counts.MachinesUp++
			counts.InstancesStarting += state.CountMachineStarts(id)
		}
	}
	for id := range region.ServiceID(len(state.Plan().Services)) {
		counts.InstancesReady += ready.CountReady(id) - ready.CountReadyReplacements(id)
		if ready.IsServiceReady(id) {
			counts.ServicesReady++
		}
	}
	for _, id := range state.ListReplacements() {
		if state.GetInstance(id).Phase == region.PhaseStarting && ready.IsConfirmed(state.GetPlacement(id).Machine) {
			counts.InstancesStarting--
		}
	}
	return counts
}

// CopyTimeline returns the timeline of the latest recovery up to ledgerTime, with the domains of state's plan.
func (r *Recorder) CopyTimeline(state *ledger.State, ledgerTime time.Duration) *timeline.Series {
	copied := sampler{nextSaveTime: clock.Never}
	if outage := state.FindPresentStart(); outage != state.RecoveryStart() {
		copied.Series = timeline.NewSeries(state.Plan(), maxSampleInterval)
		copied.setPower(state)
		copied.Series.Advance(ledgerTime - outage.Time)
		return copied.Series
	}
	if r.sampler.Series != nil && !r.sampler.isAhead(state) {
		copied.storedTimeline, copied.plan = r.sampler.storedTimeline, r.sampler.plan
		copied.Series = copied.Series.Clone()
	}
	copied.advance(state, ledgerTime)
	copied.Series.SetCounts(countProgress(state))
	return copied.Series
}

// write does not sync: the checksum of gzip rejects a file that a power cut has damaged.
func (t *storedTimeline) write(directory string) error {
	var encoded bytes.Buffer
	compressor, _ := gzip.NewWriterLevel(&encoded, gzip.NoCompression) // the level is valid
	path := filepath.Join(directory, timelineFile)
	if err := errors.Join(gob.NewEncoder(compressor).Encode(t), compressor.Close(), os.WriteFile(path+".new", encoded.Bytes(), 0o600)); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// restoreSampler begins a new timeline if the file is missing or damaged. It never replaces a file of another version.
func restoreSampler(config Config) (restored sampler) {
	path := filepath.Join(config.Directory, timelineFile)
	encoded, _ := os.ReadFile(path)
	if stored, err := decodeTimeline(encoded); err == nil {
		restored.storedTimeline = stored
	} else if errors.Is(err, diskformat.ErrVersion) {
		config.Logger.Warn("timeline not restored or saved", "path", path, "error", err)
		restored.nextSaveTime = clock.Never
	}
	return restored
}

func decodeTimeline(encoded []byte) (stored storedTimeline, err error) {
	decompressor, err := gzip.NewReader(bytes.NewReader(encoded))
	if err == nil {
		encoded, err = io.ReadAll(io.LimitReader(decompressor, int64(len(encoded)))) // write does not compress
	}
	if err != nil {
		return stored, err
	}
	err = gob.NewDecoder(bytes.NewReader(encoded)).Decode(&stored)
	if err == nil && (stored.Series == nil || !stored.Series.IsValid()) {
		err = errors.New("the series is inconsistent")
	}
	return stored, cmp.Or(diskformat.CheckVersion(stored.Version, timelineVersion), err)
}
