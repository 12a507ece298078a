package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
)

// InstanceDetail is what an agent knows of one instance. Its texts come from the instance, and may
// hold any character.
type InstanceDetail struct {
	Instance string `json:"instance"`
	Machine  string `json:"machine"`
	// Phase and Generation are those of the newest grant in this boot of the machine, or "idle" and 0.
	Phase      string `json:"phase"`
	Generation uint32 `json:"generation"`
	// ProbeError and ProbeOutput are empty unless the latest probe failed.
	ProbeError  string `json:"probe_error,omitempty"`
	ProbeOutput string `json:"probe_output,omitempty"`
	// LastExit says how the latest attempt that ended did so, such as "exit status 3".
	LastExit string `json:"last_exit,omitempty"`
	// LaunchWait names the file or process for which a launch in progress waits.
	LaunchWait string `json:"launch_wait,omitempty"`
	// LogTail is the last few lines of the log.
	LogTail string `json:"log_tail,omitempty"`
}

// LogQuery selects a part of an instance's log.
type LogQuery struct {
	// Offset, if set, is the NextOffset of an earlier LogChunk. Otherwise the part begins TailLines before the end.
	Offset    *int64
	TailLines int
}

// Encode returns the query in URL form.
func (q LogQuery) Encode() string {
	if q.Offset != nil {
		return "offset=" + strconv.FormatInt(*q.Offset, 10)
	}
	return "tail=" + strconv.Itoa(q.TailLines)
}

// LogChunk is a part of an instance's standard output and error.
type LogChunk struct {
	Data       []byte `json:"data"`
	NextOffset int64  `json:"next_offset"`
	// HasMore is true if the log already continues at NextOffset.
	HasMore bool `json:"has_more"`
	// HasGap is true if the log no longer has the requested offset, so that Data begins elsewhere.
	HasGap bool `json:"has_gap"`
}

// GetInstance asks the agent of the instance SERVICE/INDEX, through the ledger node with the newest data. It needs no leader.
func (o *Operator) GetInstance(ctx context.Context, instance string) (detail InstanceDetail, err error) {
	o.preferNewestNode(ctx)
	err = o.callInstance(ctx, instance, "", &detail)
	return detail, err
}

// ReadLog is like GetInstance, for the instance's log.
func (o *Operator) ReadLog(ctx context.Context, instance string, query LogQuery) (chunk LogChunk, err error) {
	if query.Offset == nil { // a later part comes from the same node
		o.preferNewestNode(ctx)
	}
	err = o.callInstance(ctx, instance, "/logs?"+query.Encode(), &chunk)
	return chunk, err
}

// preferNewestNode avoids a node that is cut off from the others, in whose plan a name may be another instance's.
func (o *Operator) preferNewestNode(ctx context.Context) {
	if status, err := o.GetLedgerStatus(ctx); err == nil { // otherwise the call itself names the failures
		if index, err := findNewestNode(o.config.Load().Nodes, status); err == nil {
			o.preferredNode.Store(int32(index))
		}
	}
}

func (o *Operator) callInstance(ctx context.Context, instance, suffix string, reply any) error {
	service, index, _ := strings.Cut(instance, "/")
	if _, err := strconv.ParseUint(index, 10, 32); err != nil || service == "" {
		return fmt.Errorf("%q is not an instance; expected SERVICE/INDEX, such as %q", instance, service+"/0")
	}
	return o.callAnyNode(ctx, "/v1/instances/"+url.PathEscape(service)+"/"+index+suffix, reply)
}

// callAnyNode tries a GET on each ledger node until one answers, beginning with the last that did.
func (o *Operator) callAnyNode(ctx context.Context, path string, reply any) error {
	var failures []error
	nodes, first := o.config.Load().Nodes, int(o.preferredNode.Load())
	for i := range nodes {
		nodeIndex := (first + i) % len(nodes)
		callCtx, cancel := context.WithTimeout(ctx, commandTimeout)
		err := o.call(callCtx, nodes[nodeIndex], http.MethodGet, path, nil, reply)
		cancel()
		if _, isResponse := errors.AsType[*Error](err); err == nil || isResponse || ctx.Err() != nil {
			o.preferredNode.Store(int32(nodeIndex))
			return err
		}
		failures = append(failures, fmt.Errorf("%s: %w", nodes[nodeIndex].Name, err))
	}
	return fmt.Errorf("no ledger node answers:\n%w", errors.Join(failures...))
}
