package membership

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/network/agentclient"
	"lumen.example/lumen.git/internal/network/httpapi"
	"lumen.example/lumen.git/internal/network/pki"
	"lumen.example/lumen.git/internal/plan"
)

// One agent of each relay group forwards an announcement to the others, so the leader makes one handshake per group. The leader
// signs the announcement and each agent its receipt, so that agent can neither forge a CA nor hide that it withheld a revocation.

const (
	// AnnouncementPath is the route that other agents may call.
	AnnouncementPath = "/v1/announcement"
	forwardingPath   = "/v1/forwarding"

	announcementPurpose = "announcement"
	receiptPurpose      = "receipt"
	// maxForwardedBytes holds maxTrustBytes in base64.
	maxForwardedBytes = 2 * maxTrustBytes

	// A group with fewer than minForwardedCount uninformed machines is called directly.
	minForwardedCount   = 4
	maxConcurrentGroups = 64
	maxConcurrentCalls  = 16
	// forwardingTimeout ends the calls of one group, in time for the leader to get the receipts so far.
	forwardingTimeout = 10 * time.Second
)

// announcement has one of its fields set.
type announcement struct {
	Membership *client.Membership `json:"membership,omitempty"`
	Trust      *pki.Trust         `json:"trust,omitempty"`
}

type forwarding struct {
	Announcement pki.Statement        `json:"announcement"`
	Targets      []agentclient.Target `json:"targets"`
}

// forwardAnnouncement returns those of machines that have proven that they store announced. The caller calls the others itself.
func forwardAnnouncement(ctx context.Context, agents agentclient.Client, compiled *plan.Plan, announced announcement, machines []region.MachineID) (informed []region.MachineID, err error) {
	if len(machines) < minForwardedCount {
		return nil, nil
	}
	content, err := json.Marshal(announced)
	if err != nil {
		return nil, err
	}
	signed, err := agents.Credentials.SignStatement(announcementPurpose, content)
	if err != nil {
		return nil, err
	}
	groups := map[*plan.RelayGroup][]agentclient.Target{}
	for _, machine := range machines {
		group := compiled.GetRelayGroup(machine)
		groups[group] = append(groups[group], agentclient.Locate(compiled, machine))
	}
	agents.Timeout = forwardingTimeout + agentclient.DefaultTimeout
	var mutex sync.Mutex // also keeps the verification of receipts on one core of the leader
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentGroups)
	for _, targets := range groups {
		if len(targets) < minForwardedCount {
			continue
		}
		calls.Go(func() error {
			body, err := json.Marshal(forwarding{signed, targets})
			var receipts []pki.Statement
			if err != nil || agents.Call(ctx, targets[0], http.MethodPost, forwardingPath, body, &receipts) != nil {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			for i, receipt := range receipts[:min(len(receipts), len(targets))] {
				// The signature differs in each round, so the receipt of an earlier agent process does not count.
				if bytes.Equal(receipt.Content, signed.Signature) && agents.Credentials.VerifyStatement(receiptPurpose, receipt, pki.ExpectMachine(targets[i].Machine)) == nil {
					informed = append(informed, targets[i].Machine)
				}
			}
			return nil
		})
	}
	err = calls.Wait()
	return informed, err
}

// Forwarder is an agent's end of forwarded announcements.
type Forwarder struct {
	Members *Store
	Trust   *TrustStore
	Peers   agentclient.Client
}

// RegisterHandlers adds the routes by which the agent gets an announcement from another, and forwards one for the leader.
func (f Forwarder) RegisterHandlers(mux *http.ServeMux) {
	mux.Handle("PUT "+AnnouncementPath, httpapi.RequireRole(pki.RoleAgent, httpapi.Handler(f.handleAnnouncement).WithBodyLimit(maxForwardedBytes)))
	mux.Handle("POST "+forwardingPath, httpapi.RequireRole(pki.RoleLedger, httpapi.Handler(f.handleForwarding).WithBodyLimit(maxForwardedBytes)))
}

func (f Forwarder) handleAnnouncement(request *http.Request) (any, *client.Error) {
	var signed pki.Statement
	if failure := httpapi.DecodeBody(request, &signed); failure != nil {
		return nil, failure
	}
	if err := f.Peers.Credentials.VerifyStatement(announcementPurpose, signed, pki.AllowRoles(pki.RoleLedger)); err != nil {
		return nil, httpapi.NewError(http.StatusForbidden, "%v", err)
	}
	var announced announcement
	var failure *client.Error
	switch err := json.Unmarshal(signed.Content, &announced); {
	case err != nil:
		failure = httpapi.NewError(http.StatusBadRequest, "decode the announcement: %v", err)
	case announced.Membership != nil:
		failure = f.Members.acceptMembership(*announced.Membership)
	case announced.Trust != nil:
		failure = f.Trust.acceptTrust(*announced.Trust)
	default:
		failure = httpapi.NewError(http.StatusBadRequest, "the announcement has neither membership nor trust")
	}
	if failure != nil {
		return nil, failure
	}
	receipt, err := f.Peers.Credentials.SignStatement(receiptPurpose, signed.Signature)
	if err != nil {
		return nil, httpapi.NewError(http.StatusInternalServerError, "%v", err)
	}
	return receipt, nil
}

// handleForwarding returns one receipt per target, which is empty if the call has failed.
func (f Forwarder) handleForwarding(request *http.Request) (any, *client.Error) {
	var order forwarding
	if failure := httpapi.DecodeBody(request, &order); failure != nil {
		return nil, failure
	}
	body, err := json.Marshal(order.Announcement)
	if err != nil {
		return nil, httpapi.NewError(http.StatusInternalServerError, "%v", err)
	}
	ctx, cancel := context.WithTimeout(request.Context(), forwardingTimeout)
	defer cancel()
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentCalls)
	receipts := column.Map(order.Targets, func(target agentclient.Target) *pki.Statement {
		receipt := new(pki.Statement)
		calls.Go(func() error { return f.Peers.Call(ctx, target, http.MethodPut, AnnouncementPath, body, receipt) })
		return receipt
	})
	_ = calls.Wait() // the leader calls each machine whose receipt is missing
	return receipts, nil
}
