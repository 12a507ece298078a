package membership

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/network/agentclient"
	"lumen.example/lumen.git/internal/network/pki"
	"lumen.example/lumen.git/internal/plan"
)

// SurveyResult is what agents store of their ledger.
type SurveyResult struct {
	AnsweringMachines []region.MachineID
	OpenGates         []region.MachineID // those of them that have passed their gate
	// RefusalCount is the number of agents that run, and share no CA with the caller.
	RefusalCount int
	// SingleAuthorityCount is the number of agents that trust only the caller's CA.
	SingleAuthorityCount int
	Membership           client.Membership // the newest
	PlanVersion          plan.Version      // the highest
	PlanMachine          region.MachineID  // holds that version
	Revocations          []pki.Revocation
}

// Survey asks each of machines.
func (c Caller) Survey(ctx context.Context, machines []region.MachineID) (result SurveyResult) {
	var mutex sync.Mutex
	paceCalls(ctx, machines, func(machine region.MachineID) {
		stored, err := c.callMachine(ctx, machine, http.MethodGet, nil)
		var certificate client.HostCertificate
		var report client.HostReport
		var trust pki.Trust
		if err == nil {
			for path, reply := range map[string]any{"/v1/host/certificate": &certificate, "/v1/host": &report, "/v1/trust": &trust} {
				// An earlier build lacks the last route.
				_ = c.newAgentClient().Call(ctx, agentclient.Locate(c.Plan, machine), http.MethodGet, path, nil, reply)
			}
		}
		mutex.Lock()
		defer mutex.Unlock()
		if isAuthorityMismatch(err) {
			result.RefusalCount++
		}
		if err != nil {
			return
		}
		result.AnsweringMachines = append(result.AnsweringMachines, machine)
		if report.HasPassedGate {
			result.OpenGates = append(result.OpenGates, machine)
		}
		if stored.IsNewerThan(result.Membership) {
			result.Membership = stored
		}
		if len(certificate.Authorities) == 1 {
			result.SingleAuthorityCount++
		}
		var version plan.Version
		if _, err := fmt.Sscanf(report.PlanRevision, "%d-", &version); err == nil && version > result.PlanVersion {
			result.PlanVersion, result.PlanMachine = version, machine
		}
		result.Revocations = pki.MergeRevocations(result.Revocations, trust.Revocations)
	})
	return result
}

func isAuthorityMismatch(err error) bool {
	alert, isNetworkError := errors.AsType[*net.OpError](err)
	return isNetworkError && alert.Op == "remote error" || errors.As(err, &x509.UnknownAuthorityError{})
}
