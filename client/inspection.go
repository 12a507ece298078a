package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"time"
)

// agentCauses are those of which the instance's agent knows more than the ledger.
var agentCauses = []CauseKind{CauseStarting, CauseSlowStart, CauseSlowPreparation, CauseCrashLoop, CauseFailingProbe, CauseReplacement, CauseReplacementFailing}

// GetStatus returns the state of every ledger node, and the progress as the leader knows it. Without a
// leader it returns what the most advanced node last knew. An unreachable node is no error; a refusal for the user's limit is.
func (o *Operator) GetStatus(ctx context.Context) (*Status, error) {
	status, err := o.GetLedgerStatus(ctx)
	if err != nil {
		return status, err
	}
	var newest Status
	if err := o.callNewestNode(ctx, status, "/v1/status", &newest); isOverLimit(err) {
		return status, err
	} else if err == nil {
		status.Leader, status.Progress, status.LastKnown = newest.Leader, newest.Progress, newest.LastKnown
	}
	return status, ctx.Err()
}

// Explain returns why a service, instance, machine or domain is in its present state. Like the other
// calls of this file, it falls back to a node's stored data if there is no leader: check Source.
func (o *Operator) Explain(ctx context.Context, target string) (*Explanation, error) {
	explanation, err := queryNewestNode[Explanation](ctx, o, "/v1/explain?target="+url.QueryEscape(target))
	if err != nil || len(explanation.Chain) == 0 {
		return explanation, err
	}
	if root := explanation.Chain[len(explanation.Chain)-1]; slices.Contains(agentCauses, root.Kind) {
		ctx, cancel := context.WithTimeout(ctx, statusTimeout)
		defer cancel()
		if detail, err := o.GetInstance(ctx, root.Instance); err != nil {
			explanation.DetailProblem = err.Error()
		} else {
			explanation.Detail = &detail
		}
	}
	return explanation, nil
}

// Search returns the subjects whose names contain query, compared without case.
func (o *Operator) Search(ctx context.Context, query string) (*SearchResult, error) {
	return queryNewestNode[SearchResult](ctx, o, "/v1/search?q="+url.QueryEscape(query))
}

// GetCriticalPath returns the chain of services that would finish last with unlimited power.
func (o *Operator) GetCriticalPath(ctx context.Context) (*CriticalPath, error) {
	return queryNewestNode[CriticalPath](ctx, o, "/v1/critical-path")
}

// ListCycles returns the dependency cycles of the active plan.
func (o *Operator) ListCycles(ctx context.Context) (*Cycles, error) {
	return queryNewestNode[Cycles](ctx, o, "/v1/cycles")
}

func queryNewestNode[Reply any](ctx context.Context, o *Operator, path string) (*Reply, error) {
	status, err := o.GetLedgerStatus(ctx)
	if err != nil {
		return nil, err
	}
	reply := new(Reply)
	if err := o.callNewestNode(ctx, status, path, reply); err != nil {
		return nil, err
	}
	return reply, nil
}

// diagnosisTimeout allows for a busy node of the largest region.
const diagnosisTimeout = 20 * time.Second

// findNewestNode returns the index in nodes of the leader, or else of the reachable node with the highest commit index.
func findNewestNode(nodes []ConfigNode, status *Status) (int, error) {
	reachable := slices.DeleteFunc(slices.Clone(status.Nodes), func(node NodeStatus) bool { return node.Role == RoleUnreachable })
	if len(reachable) == 0 {
		return 0, fmt.Errorf("no ledger node is reachable; %s: %s", status.Nodes[0].Name, status.Nodes[0].Problem)
	}
	newest := slices.MaxFunc(reachable, func(a, b NodeStatus) int { return cmp.Compare(a.CommitIndex, b.CommitIndex) })
	index := slices.IndexFunc(nodes, func(node ConfigNode) bool { return node.Name == cmp.Or(status.Leader, newest.Name) })
	if index < 0 {
		return 0, errors.New("the ledger nodes changed during the call; repeat it")
	}
	return index, nil
}

func (o *Operator) callNewestNode(ctx context.Context, status *Status, path string, reply any) error {
	nodes := o.config.Load().Nodes
	index, err := findNewestNode(nodes, status)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, diagnosisTimeout)
	defer cancel()
	return o.call(ctx, nodes[index], http.MethodGet, path, nil, reply)
}
