package server

import (
	"fmt"
	"net/http"
	"strings"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/server/inspect"
)

func (p *process) registerStatusHandlers(mux *http.ServeMux) {
	mux.Handle("GET /v1/status", operatorHandler(p.handleStatus))
	mux.Handle("GET /v1/explain", operatorHandler(p.handleExplain))
	mux.Handle("GET /v1/search", operatorHandler(func(request *http.Request) (any, *client.Error) {
		diagnosis := p.getDiagnosis()
		result := diagnosis.Search(request.FormValue("q"))
		result.Source = p.describeSource(diagnosis)
		return result, nil
	}))
	mux.Handle("GET /v1/critical-path", operatorHandler(func(*http.Request) (any, *client.Error) {
		diagnosis := p.getDiagnosis()
		path := client.CriticalPath{Steps: []client.PathStep{}, Source: p.describeSource(diagnosis)}
		if path.IsCurrent {
			path.Steps = diagnosis.FindCriticalPath()
		}
		return path, nil
	}))
	mux.Handle("GET /v1/cycles", operatorHandler(func(*http.Request) (any, *client.Error) {
		diagnosis := p.getDiagnosis()
		cycles := diagnosis.ListCycles()
		cycles.Source = p.describeSource(diagnosis)
		return cycles, nil
	}))
}

func (p *process) handleStatus(request *http.Request) (any, *client.Error) {
	switch choice := request.FormValue("progress"); choice {
	case "", "true":
		return p.getStatus(), nil
	case "false":
		status, _ := p.getNodeStatus()
		return status, nil
	default:
		return nil, &client.Error{StatusCode: http.StatusBadRequest, Message: fmt.Sprintf("progress %q is neither true nor false", choice)}
	}
}

func (p *process) handleExplain(request *http.Request) (any, *client.Error) {
	diagnosis := p.getDiagnosis()
	explanation, err := diagnosis.Explain(request.FormValue("target"))
	if err != nil {
		return nil, &client.Error{StatusCode: http.StatusNotFound, Message: err.Error()}
	}
	explanation.Source = p.describeSource(diagnosis)
	if !explanation.IsCurrent {
		inspect.ReduceExplanation(explanation)
	}
	return explanation, nil
}

// getNodeStatus returns a status without progress, and whether this node's ledger is proven current.
func (p *process) getNodeStatus() (status *client.Status, isProven bool) {
	raft := p.node.GetStatus()
	self := client.NodeStatus{
		Name: p.self.Name, Role: client.RoleFollower, Term: uint64(raft.Term), CommitIndex: uint64(raft.CommitIndex), Problem: raft.WaitReason,
	}
	status = &client.Status{}
	status.Membership, _ = p.getMembership()
	p.withReplica(func(now clock.Instant, replica *Replica) {
		status.Region, isProven = replica.Coordinator().State().Plan().Region, replica.hasRecentProof(now)
		if replica.Coordinator().IsLeading() {
			self.Role, status.Leader = client.RoleLeader, self.Name
			if !replica.Coordinator().CanProveFreshness(now) {
				self.Problem = "waiting to hear which machines still run"
			}
			if machine, found := replica.Publisher().FindDivergedMachine(); found {
				self.Problem = fmt.Sprintf("the ledger has lost entries that machine %s has seen; see lumen recover --help", replica.Publisher().Plan().Machines[machine].Name)
			}
		}
	})
	if slowDisks := raft.DescribeSlowDisks(p.directory.GetRaftDirectory()); slowDisks != "" {
		self.Problem, self.HasSlowDisk = strings.TrimPrefix(self.Problem+"; "+slowDisks, "; "), true
	}
	status.Nodes = []client.NodeStatus{self}
	return status, isProven
}

// getStatus returns this node's status, with either Progress or LastKnown.
func (p *process) getStatus() *client.Status {
	status, _ := p.getNodeStatus()
	diagnosis := p.getDiagnosis()
	progress := *diagnosis.GetProgress()
	progress.AgeSeconds = clock.Now().Sub(diagnosis.captureTime).Seconds()
	if diagnosis.wasProven && status.Leader != "" {
		progress.ServingSeconds = p.findServingSeconds(diagnosis.Diagnosis)
		status.Progress = &progress
		return status
	}
	status.LastKnown = &client.LastKnown{Source: p.describeSource(diagnosis), Progress: inspect.ReduceToLastKnown(progress)}
	return status
}

func (p *process) findServingSeconds(diagnosis *inspect.Diagnosis) (seconds *float64) {
	services, instanceCount := diagnosis.GetProgress().Services, diagnosis.CountServingInstances()
	if services.Ready == 0 || services.Ready+services.Refused+services.Blocked < services.Total {
		return nil
	}
	p.withReplica(func(_ clock.Instant, replica *Replica) {
		if elapsed, isKnown := p.recording.FindServingTime(replica.Coordinator().State(), instanceCount); isKnown {
			seconds = new(p.Coordinator.Scheduler.Speed.ToScenario(elapsed).Seconds())
		}
	})
	return seconds
}
