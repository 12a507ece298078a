package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
)

// Explain returns why a service, instance, machine or domain is in its present state. Like the other
// calls of this file, it falls back to a node's stored data if there is no leader: check Source.
func (o *Operator) Explain(ctx context.Context, target string) (*Explanation, error) {
	return queryNewestNode[Explanation](ctx, o, "/v1/explain?target="+url.QueryEscape(target))
}

// Search returns the subjects whose names contain query, compared without case.
func (o *Operator) Search(ctx context.Context, query string) (*SearchResult, error) {
	return queryNewestNode[SearchResult](ctx, o, "/v1/search?q="+url.QueryEscape(query))
}

// GetCriticalPath returns the chain of services that is predicted to finish last.
func (o *Operator) GetCriticalPath(ctx context.Context) (*CriticalPath, error) {
	return queryNewestNode[CriticalPath](ctx, o, "/v1/critical-path")
}

// ListCycles returns the dependency cycles of the active plan.
func (o *Operator) ListCycles(ctx context.Context) (*Cycles, error) {
	return queryNewestNode[Cycles](ctx, o, "/v1/cycles")
}

// queryNewestNode asks the leader, or else the reachable node with the highest commit index.
func queryNewestNode[Reply any](ctx context.Context, o *Operator, path string) (*Reply, error) {
	status, err := o.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	reachable := slices.DeleteFunc(slices.Clone(status.Nodes), func(node NodeStatus) bool { return node.Role == RoleUnreachable })
	if len(reachable) == 0 {
		return nil, fmt.Errorf("no ledger node is reachable; %s: %s", status.Nodes[0].Name, status.Nodes[0].Problem)
	}
	newest := slices.MaxFunc(reachable, func(a, b NodeStatus) int { return cmp.Compare(a.CommitIndex, b.CommitIndex) })
	nodes := o.config.Load().Nodes
	index := slices.IndexFunc(nodes, func(node ConfigNode) bool { return node.Name == cmp.Or(status.Leader, newest.Name) })
	if index < 0 {
		return nil, errors.New("the ledger nodes changed during the call; repeat it")
	}
	ctx, cancel := context.WithTimeout(ctx, commandTimeout)
	defer cancel()
	reply := new(Reply)
	if err := o.call(ctx, nodes[index], http.MethodGet, path, nil, reply); err != nil {
		return nil, err
	}
	return reply, nil
}
