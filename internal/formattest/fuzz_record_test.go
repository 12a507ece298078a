package formattest

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/encoding/protowire"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/history/historytest"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/manifest/input/inputtest"
	"lumen.example/lumen.git/internal/rehearsal/drill"
	"lumen.example/lumen.git/internal/rehearsal/report"
	"lumen.example/lumen.git/internal/rehearsal/verify"
	"lumen.example/lumen.git/internal/rehearsal/verify/topology"
	"lumen.example/lumen.git/internal/server/recording"
	"lumen.example/lumen.git/internal/testsupport"
)

// checkReport requires that a report, if there is one, can be shown in both forms.
func checkReport(t *testing.T, built *report.Report, err error) {
	if err != nil {
		t.Skip(err)
	}
	built.FormatSummary()
	_, err = built.FormatHTML()
	requireNoError(t, err)
}

// listEventVariants returns the encoded events of statements, with each variant of each event.
func listEventVariants(t testing.TB, declared *manifest.Manifest, statements string) (variants [][]byte) {
	events := historytest.ParseEvents(t, declared, statements)
	for index := range events {
		addVariants(&events[index], func() {
			var encoded []byte
			for _, event := range events {
				encoded = history.AppendEvent(encoded, event)
			}
			variants = append(variants, encoded)
		})
	}
	return variants
}

const agentEvents = `1 register+accept m1; 2 grant+start setup/0; 3 ready+exit setup/0; 3 report+acknowledge setup/0 completed
4 grant+start db/0; 5 ready db/0; 5 report db/0 running; 6 lookup db/0; 7 stop+unready+exit db/0`

func FuzzHistory(f *testing.F) {
	testsupport.SkipIfShort(f)
	declared, directory := loadManifest(f), f.TempDir()
	for _, seed := range listEventVariants(f, declared, "0 boot m1;"+agentEvents+"; 8 agent_fault+agent_return+power_off m1; 9 request_budget+commit_budget+trip rack") {
		f.Add(seed, 1.0, true)
	}
	f.Fuzz(func(t *testing.T, encoded []byte, speed float64, hasProtocol bool) {
		limitAllocation(t, len(encoded))
		var events []history.Event
		for decoder := history.NewDecoder(bytes.NewReader(encoded)); ; {
			event, err := decoder.Read()
			if err != nil {
				break
			}
			actual, _, err := history.DecodeEvent(history.AppendEvent(nil, event))
			events = append(events, event)
			if err != nil || !reflect.DeepEqual(actual, event) {
				t.Fatalf("an event re-encodes as %+v, %v; expected %+v", actual, err, event)
			}
		}
		header := history.Header{Speed: clock.Speed(speed)}
		if hasProtocol {
			header.Detail = history.DetailProtocol
		}
		reportHistory(t, declared, directory, header, events)
	})
}

func reportHistory(t *testing.T, declared *manifest.Manifest, directory string, header history.Header, events []history.Event) {
	var file strings.Builder
	header.PlacementDigest = topology.New(declared).ComputePlacementDigest()
	writer := history.NewWriter(&file, header)
	for _, event := range events {
		writer.Write(event)
	}
	requireNoError(t, writer.Close())
	built, err := report.BuildFromHistory(declared, nil, inputtest.WriteFile(t, directory, "run.history", file.String()))
	checkReport(t, built, err)
}

func FuzzHistoryPlanVersion(f *testing.F) {
	testsupport.SkipIfShort(f)
	declared, directory := loadManifest(f), f.TempDir()
	seed := history.Declaration{Domains: declared.Domains, Machines: declared.Machines, Ordinals: [][]region.InstanceIndex{{0, 1}, {1}, {0}, {0, 1}}, Moves: []history.Move{{Service: 1, Destination: 1}}}
	for _, service := range declared.Services {
		service.Launch = manifest.Launch{}
		seed.Services = append(seed.Services, service)
	}
	addVariants(&seed, func() {
		text, err := json.Marshal(seed) // mutations of gob hardly ever decode
		requireNoError(f, err)
		f.Add(text)
	})
	f.Fuzz(func(t *testing.T, text []byte) {
		limitAllocation(t, len(text))
		var declaration history.Declaration
		if json.Unmarshal(text, &declaration) != nil {
			return
		}
		detail, err := declaration.Encode()
		requireNoError(t, err)
		events := []history.Event{{Kind: history.PlanActivated, Node: 1, LedgerIndex: 1, Generation: 1, Detail: detail}}
		reportHistory(t, declared, directory, history.Header{Speed: 1}, append(events, historytest.ParseEvents(t, declared, "0 boot m1; 1 start+ready+exit db/0")...))
	})
}

func FuzzTrace(f *testing.F) {
	declared, directory := loadManifest(f), f.TempDir()
	f.Add("1,start,setup,0,m1,1\n2,ready,setup,0,m1,1\n2,exit,setup,0,m1,1\n2.5,start,cache,1,m2,2\n3,ready,cache,1,m2,2\n4,warm,cache,1,m2,2\n")
	f.Fuzz(func(t *testing.T, rows string) {
		limitAllocation(t, len(rows))
		path := inputtest.WriteFile(t, directory, "trace.csv", "seconds,event,service,index,machine,generation\n"+rows)
		if _, err := verify.CheckFile(declared, path, verify.FileOptions{}); err != nil {
			inputtest.CheckPrintable(t, err)
		}
	})
}

func FuzzMergeRecords(f *testing.F) {
	testsupport.SkipIfShort(f)
	declared, directory := loadManifest(f), f.TempDir()
	for _, seed := range listEventVariants(f, declared, agentEvents) {
		f.Add(`{"version":1,"machine":0,"run":1,"boot_id":"a"}`+"\n"+string(seed),
			`{"version":1,"node":1,"run":1,"boot_id":"b"}`+"\n"+string(history.AppendEvent(nil, history.Event{Kind: history.EntryApplied, Time: 1, Node: 1, LedgerIndex: 1})))
	}
	f.Fuzz(func(t *testing.T, agentRecord, nodeRecord string) {
		limitAllocation(t, len(agentRecord)+len(nodeRecord))
		inputtest.WriteFile(t, directory, "agent.record", agentRecord)
		inputtest.WriteFile(t, directory, "node.record", nodeRecord)
		var merged bytes.Buffer
		if _, err := drill.MergeRecords(declared, []string{directory}, &merged); err != nil {
			t.Skip(err)
		}
		reader, err := history.NewReader(&merged)
		for err == nil {
			_, err = reader.Read()
		}
		if !errors.Is(err, io.EOF) {
			t.Fatalf("the merged history is unreadable: %v", err)
		}
	})
}

func FuzzRecording(f *testing.F) {
	testsupport.SkipIfShort(f)
	collection, err := recording.CollectFromDirectories([]string{filepath.Join(currentFixture, nodeDirectory)})
	requireNoError(f, err)
	var seed []*recording.Entry
	recording.Merge(collection.Segments, 0, func(step recording.Step) { seed = append(seed, step.Entry) })
	firstGrant := slices.IndexFunc(seed, func(entry *recording.Entry) bool { return entry.Checkpoint == nil && len(entry.Phases) > 0 })
	for _, varied := range []*recording.Entry{seed[0], seed[firstGrant], seed[len(seed)-1]} {
		addVariants(varied, func() {
			var entries []byte
			for _, entry := range seed {
				entries = protowire.AppendBytes(entries, marshalMessage(f, entry))
			}
			f.Add(entries)
		})
	}
	f.Fuzz(func(t *testing.T, entries []byte) {
		limitAllocation(t, len(entries))
		segment := collection.Segments[0]
		segment.Load = func() ([]byte, error) { return protowire.AppendBytes(nil, zstd.EncodeTo(nil, entries)), nil }
		built, err := report.BuildFromRecording(&recording.Collection{Segments: []recording.Segment{segment}}, 0)
		checkReport(t, built, err)
	})
}
