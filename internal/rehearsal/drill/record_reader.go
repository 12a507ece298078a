package drill

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/cluster/hostrecord"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/plan"
)

// processRecord is the content of one file of package hostrecord.
type processRecord struct {
	hostrecord.Header
	path   string
	events []history.Event
}

func (r *processRecord) compareOwner(other *processRecord) int {
	return cmp.Or(cmp.Compare(r.Node, other.Node), cmp.Compare(r.Machine, other.Machine))
}

// readRecords returns the records in and below directories, ordered by node, machine and run.
func readRecords(directories []string, compiled *plan.Plan) (records []*processRecord, err error) {
	for _, directory := range directories {
		err := filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() || !strings.HasSuffix(path, hostrecord.Suffix) {
				return err
			}
			records = append(records, &processRecord{path: path})
			if err := records[len(records)-1].readEvents(compiled); err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	if len(records) == 0 {
		return nil, fmt.Errorf("no %s file in %s", hostrecord.Suffix, strings.Join(directories, ", "))
	}
	slices.SortFunc(records, func(a, b *processRecord) int { return cmp.Or(a.compareOwner(b), a.Run-b.Run) })
	for index, record := range records {
		expectedRun := 1
		if index > 0 && record.compareOwner(records[index-1]) == 0 {
			expectedRun = records[index-1].Run + 1
		}
		if record.Cluster != records[0].Cluster {
			return nil, fmt.Errorf("%s and %s are of different clusters", records[0].path, record.path)
		} else if record.Run != expectedRun {
			return nil, fmt.Errorf("%s is run %d, expected %d: a record is missing or given twice", record.path, record.Run, expectedRun)
		}
	}
	return records, checkCompleteness(records)
}

// checkCompleteness finds an agent's record that was copied too early. Its missing events would look like broken promises.
func checkCompleteness(records []*processRecord) error {
	applied := map[region.Nonce]region.Sequence{}
	for _, record := range slices.Backward(records) { // the nodes first
		var last reportKey
		for i := range record.events {
			if key, isSend := getReportKey(&record.events[i]); isSend {
				last = key
			} else if record.events[i].Kind == history.ReportApplied {
				applied[key.nonce] = max(applied[key.nonce], key.sequence)
			}
		}
		if applied[last.nonce] > last.sequence {
			return fmt.Errorf("%s ends at report %d, but the ledger has applied %d; copy the records after the recovery", record.path, last.sequence, applied[last.nonce])
		}
	}
	return nil
}

// readEvents accepts a partial last event, which a killed process can leave.
func (r *processRecord) readEvents(compiled *plan.Plan) error {
	file, err := os.Open(r.path)
	if err != nil {
		return err
	}
	defer file.Close()
	input := bufio.NewReader(file)
	line, _ := input.ReadSlice('\n')
	if err := json.Unmarshal(line, &r.Header); err != nil {
		return fmt.Errorf("decode the header: %w", err)
	}
	if r.Version != hostrecord.Version {
		return fmt.Errorf("record version %d is not supported; expected %d", r.Version, hostrecord.Version)
	}
	for decoder := history.NewDecoder(input); ; {
		event, err := decoder.Read()
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return nil
		} else if err != nil {
			return err
		} else if event.Kind == history.PlanActivated {
			return errors.New("the cluster's plan has changed since lumen init, which a merge does not support")
		} else if !r.fitsPlan(&event, compiled) {
			return fmt.Errorf("event %d does not fit the manifest's machines and instances", len(r.events)+1)
		}
		r.events = append(r.events, event)
	}
}

// fitsPlan checks the IDs that the merge uses. The checker validates the others.
func (r *processRecord) fitsPlan(event *history.Event, compiled *plan.Plan) bool {
	if event.Kind != history.ProcessStart && event.Kind != history.ReportSent {
		return int(r.Machine) < len(compiled.Machines) && (event.Kind != history.LookupCompleted || event.Lookup != nil)
	}
	original, number := region.SplitOrdinal(event.Index)
	return int(event.Service) < len(compiled.Services) && int(original) < compiled.CountServiceInstances(event.Service) &&
		compiled.CanRunOn(region.NewReplacementID(compiled.GetInstanceID(event.Service, original), number), r.Machine)
}
