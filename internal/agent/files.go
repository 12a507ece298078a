package agent

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/diskformat"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/feed/link"
	"lumen.example/lumen.git/internal/lumenpb"
	"lumen.example/lumen.git/internal/plan"
)

// The pause between two rounds of fetches doubles within this range.
const (
	minFetchInterval = 50 * time.Millisecond
	maxFetchInterval = time.Second
)

// startupReleaseDelay keeps two collections, and the page faults that follow them, from delaying the first launch (journal/first-grants.md).
const startupReleaseDelay = 10 * time.Second

// loadFiles reads the plan and the launches, and replaces a damaged copy from a ledger node.
func (p *process) loadFiles(ctx context.Context) (*datadir.PlanFiles, error) {
	defer time.AfterFunc(startupReleaseDelay, p.releaseMemory)
	files, err := p.readFiles()
	if err != nil && !errors.Is(err, diskformat.ErrVersion) {
		p.Logger.Warn("file damaged or absent; fetching it from a ledger node", "error", err)
		return p.replaceFiles(ctx, p.listNodesInRandomOrder, nil)
	}
	return files, err
}

// releaseMemory follows a decoding, whose garbage an idle agent would hold for minutes.
func (p *process) releaseMemory() {
	if p.Plans == nil {
		runtime.GC() // the pooled buffers of a transfer survive one collection
		debug.FreeOSMemory()
		_ = UnmapStartupPages() // also those of the code that fetches and decodes
	}
}

func (p *process) readFiles() (*datadir.PlanFiles, error) {
	bundle, err := p.directory.ReadAppliedPlan()
	if errors.Is(err, fs.ErrNotExist) {
		return p.readInitialFiles()
	} else if err != nil {
		return nil, err
	}
	files, isShared := p.Plans.find(bundle.Revision)
	if !isShared {
		files, err = p.decodePlan(bundle.Plan, nil)
	}
	if err == nil {
		err = files.AttachMachineLaunches(bundle.Launches, p.machine)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", datadir.AppliedPlanFile, err)
	}
	return &files, nil
}

func (p *process) readInitialFiles() (_ *datadir.PlanFiles, err error) {
	files, isShared := p.Plans.find(plan.Revision{})
	if !isShared {
		if files.Plan, _, err = p.directory.ReadPlan(); err != nil {
			_, launchErr := p.directory.ReadLaunches(nil)
			return nil, errors.Join(err, launchErr)
		}
	}
	if err := p.checkMachineRow(files.Plan); err != nil {
		return nil, err
	}
	files.Launches, err = p.directory.ReadLaunches(files.Plan)
	return &files, err
}

// decodePlan returns files without launches. Their plan may share tables with that of active, which is optional.
func (p *process) decodePlan(encoded []byte, active *datadir.PlanFiles) (files datadir.PlanFiles, err error) {
	files.EncodedPlan, files.Digest = encoded, plan.ComputeDigest(encoded)
	switch {
	case p.Plans != nil:
		files.Plan, err = plan.Decode(encoded)
	case active != nil:
		files.Plan, err = active.Plan.DecodeNextForMachine(active.EncodedPlan, encoded, p.machine)
	default:
		files.Plan, err = plan.DecodeForMachine(encoded, p.machine)
	}
	if err == nil {
		err = p.checkMachineRow(files.Plan)
	}
	return files, err
}

// checkMachineRow fails for a plan in which the ID of the agent's certificate is another machine's.
func (p *process) checkMachineRow(compiled *plan.Plan) error {
	if name := p.directory.Config.Identity.Name; !compiled.HasMachine(p.machine, name) {
		return fmt.Errorf("plan version %d lacks machine %s with ID %d", compiled.Revision.Version(), name, p.machine)
	}
	return nil
}

// replaceFiles fetches and stores the active plan of some ledger node. It must be a descendant of earlier, unless that is nil.
func (p *process) replaceFiles(ctx context.Context, listNodes func() []link.Upstream, earlier *plan.Plan) (*datadir.PlanFiles, error) {
	var files datadir.PlanFiles
	var bundle plan.Bundle
	err := p.fetchFromAny(ctx, listNodes, func(node link.Upstream) (err error) {
		if bundle.Plan, err = link.FetchFile(ctx, node, &lumenpb.FetchRequest{IsForActivePlan: true}); err != nil {
			return err
		}
		if files, err = p.decodePlan(bundle.Plan, nil); err != nil {
			return err
		}
		bundle.Revision = files.Plan.Revision
		if earlier != nil {
			if minVersion := earlier.Revision.Version() + 1; bundle.Revision.Version() < minVersion {
				return fmt.Errorf("the node has plan version %d, expected at least %d", bundle.Revision.Version(), minVersion)
			}
			if err := files.Plan.CheckDescent(earlier, p.machine); err != nil {
				return err
			}
		}
		bundle.Launches, err = p.fetchLaunches(ctx, node, &files)
		return err
	})
	if err != nil {
		return nil, err
	}
	p.plans.disk.addAndWait(func() {
		if err := p.plans.store.WriteActivePlan(bundle); err != nil {
			p.Logger.Warn("fetched file not stored", "error", err)
		}
	})
	return &files, nil
}

// fetchLaunches completes files, and returns the encoding.
func (p *process) fetchLaunches(ctx context.Context, node link.Upstream, files *datadir.PlanFiles) ([]byte, error) {
	encoded, err := link.FetchFile(ctx, node, &lumenpb.FetchRequest{File: lumenpb.FetchRequest_LAUNCHES, Revision: files.Plan.Revision.Encode()})
	if err != nil {
		return nil, err
	}
	return encoded, files.AttachMachineLaunches(encoded, p.machine)
}

func shuffleUpstreams(upstreams []link.Upstream) []link.Upstream {
	rand.Shuffle(len(upstreams), func(i, j int) { upstreams[i], upstreams[j] = upstreams[j], upstreams[i] })
	return upstreams
}

func (p *process) listNodesInRandomOrder() []link.Upstream {
	return shuffleUpstreams(p.getLedgerNodes().upstreams)
}

// fetchFromAny calls fetch with one source after another, until it succeeds or ctx ends.
func (p *process) fetchFromAny(ctx context.Context, listSources func() []link.Upstream, fetch func(link.Upstream) error) error {
	// Early failures are normal: the source may still be getting the file itself.
	const loggedRound = 8
	for round, interval := 0, minFetchInterval; ; round, interval = round+1, min(2*interval, maxFetchInterval) {
		for _, source := range listSources() {
			err := fetch(source)
			if err == nil || ctx.Err() != nil {
				return ctx.Err()
			}
			if round == loggedRound {
				p.Logger.Warn("fetch failed", "upstream", source.Name, "error", err)
			}
		}
		if !clock.Sleep(ctx, interval/2+rand.N(interval)) {
			return ctx.Err()
		}
	}
}
