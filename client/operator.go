// Package client is the Go client of Lumen's public interfaces.
package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// statusTimeout bounds the wait for each node's status.
	statusTimeout  = 2 * time.Second
	connectTimeout = 10 * time.Second
	// stragglerTimeout bounds the wait for the other nodes once the leader has answered.
	stragglerTimeout = 300 * time.Millisecond
	// commandTimeout bounds one attempt at a command, so that a paused leader is passed over.
	commandTimeout = 5 * time.Second
	retryInterval  = 100 * time.Millisecond
)

// Error is the body of a response whose status is not 200.
type Error struct {
	StatusCode int    `json:"-"`
	Message    string `json:"error"`
	// AddressConflict is set if it is the reason for the refusal of a PlanChange.
	AddressConflict *AddressConflict `json:"address_conflict,omitempty"`
}

// Error returns the message of the API.
func (e *Error) Error() string { return e.Message }

func (e *Error) isTemporary() bool {
	return e.StatusCode == http.StatusServiceUnavailable || e.StatusCode == http.StatusTooManyRequests
}

func isOverLimit(err error) bool {
	response, isResponse := errors.AsType[*Error](err)
	return isResponse && response.StatusCode == http.StatusTooManyRequests
}

// Receipt says that a command has been committed.
type Receipt struct {
	LedgerIndex uint64 `json:"ledger_index"`
}

// Operator calls the operator API of one cluster. It uses no DNS and no proxy, and is safe for
// concurrent use.
type Operator struct {
	configPath string
	roots      *x509.CertPool
	config     atomic.Pointer[Config]
	http       *http.Client

	preferredNode atomic.Int32 // of callAnyNode: an index into Config.Nodes
}

// NewOperator returns a client for the cluster that an operator.yaml describes.
func NewOperator(configPath string) (*Operator, error) {
	config, tlsConfig, err := loadConfig(configPath)
	if err != nil {
		return nil, fmt.Errorf("read operator configuration %s: %w", configPath, err)
	}
	// net/http detaches a dial and its handshake from the request's context, so each has its own bound.
	transport := &http.Transport{TLSClientConfig: tlsConfig, DialContext: (&net.Dialer{Timeout: connectTimeout}).DialContext, TLSHandshakeTimeout: connectTimeout}
	o := &Operator{configPath: configPath, roots: tlsConfig.RootCAs, http: &http.Client{Transport: transport}}
	o.config.Store(config)
	tlsConfig.VerifyConnection = func(state tls.ConnectionState) error {
		return cmp.Or(checkLedgerRole(state), o.refuseRemovedNode(state))
	}
	return o, nil
}

// Close closes the client's idle connections.
func (o *Operator) Close() { o.http.CloseIdleConnections() }

// GetLedgerStatus is GetStatus without Progress and LastKnown, and costs the nodes next to nothing.
// It asks every ledger node. An unreachable node is part of the status, and no error. A node that
// refuses the request for its user's limit is an *Error, unless another node leads.
// If a node reports a newer membership, the client adopts it and asks its nodes.
func (o *Operator) GetLedgerStatus(ctx context.Context) (*Status, error) {
	for {
		config := o.config.Load()
		status, err := o.collectStatus(ctx, config)
		o.AdoptMembership(status.Membership)
		if err != nil || o.config.Load() == config {
			return status, err
		}
	}
}

func (o *Operator) collectStatus(ctx context.Context, config *Config) (*Status, error) {
	callCtx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	merged := &Status{Region: config.Region, Nodes: make([]NodeStatus, len(config.Nodes))}
	replies, failures := make(chan Status), make([]error, len(config.Nodes))
	for i, node := range config.Nodes {
		go func() {
			reply, err := o.getNodeStatus(callCtx, node)
			merged.Nodes[i], failures[i] = reply.Nodes[0], err
			replies <- reply
		}()
	}
	var leaderTerm uint64
	for range config.Nodes {
		reply := <-replies
		if reply.Membership.IsNewerThan(merged.Membership) {
			merged.Membership = reply.Membership
		}
		if reply.Leader != "" && reply.Nodes[0].Term > leaderTerm {
			merged.Leader, leaderTerm = reply.Leader, reply.Nodes[0].Term
			defer time.AfterFunc(stragglerTimeout, cancel).Stop()
		}
	}
	if i := slices.IndexFunc(failures, isOverLimit); i >= 0 && merged.Leader == "" {
		return merged, cmp.Or(ctx.Err(), failures[i])
	}
	return merged, ctx.Err()
}

// getNodeStatus returns a status with one node, also with an error.
func (o *Operator) getNodeStatus(ctx context.Context, node ConfigNode) (Status, error) {
	var reply Status
	err := o.call(ctx, node, http.MethodGet, "/v1/status?progress=false", nil, &reply)
	if err == nil && len(reply.Nodes) == 1 {
		return reply, nil
	}
	problem := "no reply from " + node.Endpoint.String()
	if err != nil && ctx.Err() == nil {
		problem = err.Error()
	}
	return Status{Nodes: []NodeStatus{{Name: node.Name, Role: RoleUnreachable, Problem: problem, RefusesCertificate: isCertificateRefusal(err)}}}, err
}

func isCertificateRefusal(err error) bool {
	alert, isNetworkError := errors.AsType[*net.OpError](err)
	response, isResponse := errors.AsType[*Error](err)
	return isNetworkError && alert.Op == "remote error" || isResponse && response.StatusCode == http.StatusForbidden ||
		errors.As(err, &x509.UnknownAuthorityError{}) // The caller's CA may be retired.
}

// callLeader repeats an idempotent call until a leader accepts or rejects it, or ctx ends.
func (o *Operator) callLeader(ctx context.Context, method, path string, body, reply any) error {
	return o.callLeaderWithin(ctx, commandTimeout, method, path, body, reply)
}

func (o *Operator) callLeaderWithin(ctx context.Context, attemptTimeout time.Duration, method, path string, body, reply any) error {
	var refusal error // of the last attempt that ctx did not interrupt
	for {
		status, err := o.GetLedgerStatus(ctx)
		if err != nil && !isOverLimit(err) {
			return errors.Join(fmt.Errorf("wait for a leader: %w", err), refusal)
		}
		attemptRefusal := cmp.Or(err, status.CheckCertificate())
		config := o.config.Load()
		if i := slices.IndexFunc(config.Nodes, func(node ConfigNode) bool { return node.Name == status.Leader }); i >= 0 {
			callCtx, cancel := context.WithTimeout(ctx, attemptTimeout)
			err := o.call(callCtx, config.Nodes[i], method, path, body, reply)
			cancel()
			if failure, isResponse := errors.AsType[*Error](err); err == nil || isResponse && !failure.isTemporary() {
				return err
			}
			if isOverLimit(err) {
				attemptRefusal = err
			}
		}
		if ctx.Err() == nil {
			refusal = attemptRefusal
		}
		time.Sleep(retryInterval)
	}
}

func (o *Operator) call(ctx context.Context, node ConfigNode, method, path string, body, reply any) error {
	var encoded bytes.Buffer
	if body != nil {
		if err := json.NewEncoder(&encoded).Encode(body); err != nil {
			return err
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, "https://"+node.Endpoint.String()+path, &encoded)
	if err != nil {
		return err
	}
	response, err := o.http.Do(request)
	if err != nil {
		return errors.Unwrap(err)
	}
	return decodeResponse(response, reply)
}

// decodeResponse closes the body, and returns an *Error for any status but 200.
func decodeResponse(response *http.Response, reply any) error {
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		return json.NewDecoder(response.Body).Decode(reply)
	}
	failure := &Error{StatusCode: response.StatusCode, Message: response.Status}
	_ = json.NewDecoder(response.Body).Decode(failure) // Without a JSON body the status line is the message.
	return failure
}
