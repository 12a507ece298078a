package server

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/plan/target"
	"lumen.example/lumen.git/internal/server/coordinator"
	"lumen.example/lumen.git/internal/server/doctor"
	"lumen.example/lumen.git/internal/server/fenceagent"
)

// fenceSurveyTime is how long lumen doctor begins new queries, and fenceSurveyTimeout how long it waits for all.
const fenceSurveyTime, fenceSurveyTimeout = 10 * time.Second, 25 * time.Second

var errPlanChanged = errors.New("the plan has changed")

func (p *process) readPower(ctx context.Context, revision plan.Revision, queried target.Target) (isOff bool, err error) {
	files, err := p.plans.Load().active.load()
	switch {
	case err != nil:
		return false, err
	case files.Plan.Revision != revision:
		return false, errPlanChanged
	case p.ReadPower != nil:
		return p.ReadPower(ctx, files.Launches.GetFencing(), files.Plan, queried)
	default:
		return fenceagent.Run(ctx, files.Launches.GetFencing(), files.Plan, queried)
	}
}

// beginFenceQueries is called under the replica's lock. Nothing waits for a query (P6).
func (d *replicaDriver) beginFenceQueries(ctx context.Context) {
	asker := d.replica.Coordinator() // a snapshot may replace it meanwhile
	for _, query := range asker.TakeFenceQueries() {
		name := query.Target.Format(asker.State().Plan())
		go func() {
			isOff, err := d.readPower(ctx, query.Revision, query.Target)
			if err != nil {
				d.Logger.Warn("the power state of a lost machine or domain is unknown", "target", name, "error", err)
			}
			d.withReplica(func(now clock.Instant, _ *Replica) { asker.ReceiveFenceAnswer(now, query, isOff) })
			d.needsFlush.Raise()
		}()
	}
}

// surveyPower asks the fence agent about what is certainly on. In a large region each call covers another random part.
func (s *doctorService) surveyPower(ctx context.Context, compiled *plan.Plan, confirmed []region.MachineID) []client.Check {
	var domains, machines []target.Target
	isListed := make([]bool, len(compiled.Domains))
	for _, id := range confirmed {
		if compiled.Machines[id].IsQueryable {
			machines = append(machines, target.Target{Kind: target.Machine, ID: uint32(id)})
		}
		for _, domain := range compiled.GetDomainPath(id) {
			if compiled.Domains[domain].IsQueryable && !isListed[domain] {
				isListed[domain], domains = true, append(domains, target.Target{Kind: target.Domain, ID: uint32(domain)})
			}
		}
	}
	rand.Shuffle(len(machines), func(i, j int) { machines[i], machines[j] = machines[j], machines[i] })
	targets, endTime := slices.Concat(domains, machines), clock.Now().Add(fenceSurveyTime)
	if len(targets) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, fenceSurveyTimeout)
	defer cancel()
	var group errgroup.Group
	group.SetLimit(coordinator.MaxFenceQueries)
	readings, count := make([]doctor.PowerReading, len(targets)), 0
	for ; count < len(targets) && clock.Now() < endTime; count++ {
		reading, queried := &readings[count], targets[count]
		group.Go(func() error {
			reading.Name = queried.Format(compiled)
			reading.IsOff, reading.Err = s.readPower(ctx, compiled.Revision, queried)
			return nil
		})
	}
	_ = group.Wait() // each reading holds its error
	return []client.Check{doctor.CheckFenceAgent(readings[:count], len(targets))}
}
