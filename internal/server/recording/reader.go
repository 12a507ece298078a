package recording

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/diskformat"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/plan"
)

// maxBlockBytes is above the checkpoint of the largest manifest.
const maxBlockBytes = 1 << 30

// Segment is one file of some node's recording.
type Segment struct {
	client.RecordingSegment
	Location string // names it in messages
	Load     func() ([]byte, error)
}

// Step is the next part of a merged recording. The first is a checkpoint.
type Step struct {
	*Entry
	// Plan has all IDs of the entry. The pointer changes only at a checkpoint.
	Plan *plan.Plan
	// FollowsGap means that this checkpoint stands for entries that no segment has.
	FollowsGap bool
}

// merger is the state of Merge.
type merger struct {
	visit       func(Step)
	lastIndex   uint64
	plan        *plan.Plan
	encodedPlan []byte
}

// Merge passes each entry of the segments of one recovery to visit, once and in order. It loads no further segment
// once it has reached endIndex, if that is not 0. It returns the last index, and an error for each segment that
// it could not read to its end.
func Merge(segments []Segment, endIndex uint64, visit func(Step)) (lastIndex uint64, problems []error) {
	m := merger{visit: visit}
	for _, segment := range slices.SortedStableFunc(slices.Values(segments), func(a, b Segment) int { return cmp.Compare(a.FirstIndex, b.FirstIndex) }) {
		if endIndex != 0 && m.lastIndex >= endIndex && segment.FirstIndex < m.lastIndex {
			continue
		}
		if err := m.readSegment(segment); err != nil {
			problems = append(problems, fmt.Errorf("%s: %w", segment.Location, err))
		}
	}
	return m.lastIndex, problems
}

func (m *merger) readSegment(segment Segment) error {
	content, err := segment.Load()
	if err != nil {
		return err
	}
	for frame := range splitDelimited(content) {
		block, err := diskformat.DecompressFrame(frame, maxBlockBytes)
		if err != nil {
			return fmt.Errorf("a block is damaged: %w", err)
		}
		for message := range splitDelimited(block) {
			entry := &Entry{}
			if err := proto.Unmarshal(message, entry); err != nil {
				return err
			}
			if len(entry.MachineFlags) == 0 { // earlier releases wrote none
				entry.MachineFlags = make([]byte, len(entry.Machines))
			}
			if err := m.mergeEntry(entry); err != nil {
				return fmt.Errorf("ledger index %d: %w", entry.Index, err)
			}
		}
	}
	return nil
}

// splitDelimited ends before an incomplete part, which a crash or a write in progress leaves.
func splitDelimited(data []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for part, size := protowire.ConsumeBytes(data); size > 0 && yield(part); part, size = protowire.ConsumeBytes(data) {
			data = data[size:]
		}
	}
}

func (m *merger) mergeEntry(entry *Entry) (err error) {
	step, checkpoint := Step{Entry: entry, Plan: m.plan}, entry.Checkpoint
	hasOtherPlan := checkpoint != nil && (m.plan == nil || !bytes.Equal(checkpoint.Plan, m.encodedPlan))
	switch {
	case checkpoint != nil && diskformat.CheckVersion(checkpoint.FormatVersion, segmentVersion) != nil:
		return diskformat.CheckVersion(checkpoint.FormatVersion, segmentVersion)
	case entry.Index < m.lastIndex, entry.Index == m.lastIndex && !hasOtherPlan:
		return nil
	case checkpoint == nil && (m.plan == nil || entry.Index != m.lastIndex+1):
		return fmt.Errorf("the entry does not follow index %d", m.lastIndex)
	case hasOtherPlan:
		if step.Plan, err = plan.Decode(checkpoint.Plan); err != nil {
			return err
		}
	}
	if err := checkColumns(entry, step.Plan); err != nil {
		return err
	}
	if checkpoint != nil {
		m.plan, m.encodedPlan, step.FollowsGap = step.Plan, checkpoint.Plan, entry.Index > m.lastIndex && !checkpoint.BeginsRecovery
	}
	m.lastIndex = entry.Index
	m.visit(step)
	return nil
}

func checkColumns(entry *Entry, compiled *plan.Plan) error {
	isValid := column.HaveLength(len(entry.InstanceSteps), len(entry.Generations), len(entry.Phases)) &&
		column.HaveLength(len(entry.Machines), len(entry.MachineStatuses), len(entry.MachineFlags), len(entry.BootIndexes), len(entry.Registrations)) &&
		len(entry.PreparedInstances) == len(entry.PreparationGenerations) && column.AreBelow(entry.PreparedInstances, len(compiled.Instances)) &&
		column.AreBelow(entry.Machines, len(compiled.Machines)) && (entry.Checkpoint == nil || entry.Checkpoint.Speed > 0)
	var id int32
	for _, step := range entry.InstanceSteps {
		id += step
		isValid = isValid && id >= 0 && int(id) < len(compiled.Instances)
	}
	for _, recorded := range entry.Replacements {
		isValid = isValid && compiled.IsValidReplacement(plan.Replacement{ID: region.InstanceID(recorded.Id), Machine: region.MachineID(recorded.Machine)})
	}
	for _, changed := range entry.MinReadies {
		isValid = isValid && int(changed.Service) < len(compiled.Services)
	}
	for _, changed := range entry.Inferences {
		isValid = isValid && history.Kind(changed.Kind).IsInference() && int(max(changed.Service, changed.Dependency)) < len(compiled.Services)
	}
	if !isValid {
		return errors.New("the entry does not fit its plan")
	}
	return nil
}
