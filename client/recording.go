package client

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
)

// RecordingIndex is the body of GET /v1/recording.
type RecordingIndex struct {
	Segments []RecordingSegment `json:"segments"`
	// Recovery is the ledger index at which the node's latest recovery began, ElapsedSeconds ago.
	Recovery       uint64  `json:"recovery"`
	ElapsedSeconds float64 `json:"elapsed_seconds"`
	// LedgerIndex is that of the node's last applied entry.
	LedgerIndex uint64 `json:"ledger_index"`
}

// RecordingSegment describes a file that GET /v1/recording/NAME returns.
type RecordingSegment struct {
	Name       string `json:"name"`
	Recovery   uint64 `json:"recovery"`
	FirstIndex uint64 `json:"first_index"`
	Bytes      int64  `json:"bytes"`
}

// ReadFromNode returns the body of a GET from the named node, or an *Error for any status but 200.
func (o *Operator) ReadFromNode(ctx context.Context, nodeName, path string) ([]byte, error) {
	nodes := o.config.Load().Nodes
	index := slices.IndexFunc(nodes, func(node ConfigNode) bool { return node.Name == nodeName })
	if index < 0 {
		return nil, fmt.Errorf("%q is not a ledger node", nodeName)
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+nodes[index].Endpoint.String()+path, nil)
	if err != nil {
		return nil, err
	}
	response, err := o.http.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		return nil, decodeResponse(response, nil)
	}
	defer response.Body.Close()
	return io.ReadAll(response.Body)
}

// ReadFromNewestNode returns the JSON body of a GET from the leader of status, or else from its newest node.
func (o *Operator) ReadFromNewestNode(ctx context.Context, status *Status, path string) ([]byte, error) {
	var body json.RawMessage
	err := o.callNewestNode(ctx, status, path, &body)
	return body, err
}
