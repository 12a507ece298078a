// Command powerloss checks the disks of a drill whose host lost power. It restarts the ledger nodes
// without agents, and compares the entries that they replay with the drill's history, which must have
// been written to storage that kept its power.
//
// Usage: powerloss CLUSTER_DIRECTORY HISTORY_FILE
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/server"
	"lumen.example/lumen.git/internal/server/coordinator"
)

const replayDuration = 10 * time.Second

type entryDigests map[region.LedgerIndex]uint64

func main() {
	if len(os.Args) != 3 {
		log.Fatal("usage: powerloss CLUSTER_DIRECTORY HISTORY_FILE")
	}
	expected, acknowledgedIndex, err := readHistory(os.Args[2])
	if err != nil {
		log.Fatal(err)
	}
	actual, snapshotIndex := replayNodes(os.Args[1])
	lostCount := 0
	for index := snapshotIndex + 1; index <= acknowledgedIndex; index++ {
		if digest, isApplied := expected[index]; isApplied && actual[index] != digest {
			lostCount++
		}
	}
	fmt.Printf("acknowledged up to index %d, oldest snapshot at %d, %d entries replayed, %d lost\n", acknowledgedIndex, snapshotIndex, len(actual), lostCount)
	if lostCount > 0 || acknowledgedIndex == 0 {
		os.Exit(1)
	}
}

func readHistory(path string) (digests entryDigests, acknowledgedIndex region.LedgerIndex, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, 0, err
	}
	defer file.Close()
	reader, err := history.NewReader(file)
	if err != nil {
		return nil, 0, err
	}
	for digests = (entryDigests{}); ; {
		switch event, err := reader.Read(); {
		case errors.Is(err, io.ErrUnexpectedEOF):
			return digests, acknowledgedIndex, nil
		case err != nil:
			return nil, 0, fmt.Errorf("%s is not the history of an interrupted drill: %w", path, err)
		case event.Kind == history.EntryApplied:
			digests[event.LedgerIndex] = event.Digest
		case event.Kind == history.ReportAcknowledged:
			acknowledgedIndex = max(acknowledgedIndex, event.LedgerIndex)
		}
	}
}

func replayNodes(clusterDirectory string) (digests entryDigests, snapshotIndex region.LedgerIndex) {
	events := make(chan history.Event)
	directories, _ := filepath.Glob(filepath.Join(clusterDirectory, "nodes", "*"))
	for _, directory := range directories {
		go func() {
			log.Fatal(server.Run(context.Background(), server.Config{
				Directory: directory, Coordinator: coordinator.NewConfig(), Logger: slog.Default(),
				Recorder: func(event history.Event) { events <- event },
			}))
		}()
	}
	digests = entryDigests{}
	for timeout := time.After(replayDuration); ; {
		select {
		case event := <-events:
			if event.Kind == history.EntryApplied {
				if len(digests) == 0 || event.LedgerIndex <= snapshotIndex {
					snapshotIndex = event.LedgerIndex - 1
				}
				digests[event.LedgerIndex] = event.Digest
			}
		case <-timeout:
			return digests, snapshotIndex
		}
	}
}
