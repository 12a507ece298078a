package membership

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"time"

	"lumen/client"
	"lumen/internal/pki"
	"lumen/internal/plan"
	"lumen/internal/region"
	"lumen/internal/transport"
)

// These allow 500 handshakes a second, and about 1,500 open sockets if no machine answers.
const (
	callInterval = 2 * time.Millisecond
	callTimeout  = 3 * time.Second
)

// Caller calls the Store of agents. Network is optional.
type Caller struct {
	Plan        *plan.Plan
	Port        uint16
	Credentials *pki.Credentials
	Network     transport.Network
}

// Survey returns the newest membership that any of machines stores, and how many of them answered.
func (c Caller) Survey(ctx context.Context, machines []region.MachineID) (newest client.Membership, answerCount int) {
	c.callMachines(ctx, machines, http.MethodGet, nil, func(_ region.MachineID, stored client.Membership) {
		if answerCount++; stored.IsNewerThan(newest) {
			newest = stored
		}
	})
	return newest, answerCount
}

// callMachines passes each answer to receive, one at a time. A failed call is normal: the machine is off.
func (c Caller) callMachines(ctx context.Context, machines []region.MachineID, method string, body []byte, receive func(region.MachineID, client.Membership)) {
	var calls sync.WaitGroup
	var mutex sync.Mutex
	for _, machine := range machines {
		if ctx.Err() != nil {
			break
		}
		calls.Go(func() {
			if stored, err := c.callMachine(ctx, machine, method, body); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				receive(machine, stored)
			}
		})
		time.Sleep(callInterval)
	}
	calls.Wait()
}

func (c Caller) callMachine(ctx context.Context, machine region.MachineID, method string, body []byte) (stored client.Membership, err error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	endpoint := netip.AddrPortFrom(c.Plan.Machines[machine].Address, c.Port)
	request, err := http.NewRequestWithContext(ctx, method, "https://"+endpoint.String()+resourcePath, bytes.NewReader(body))
	if err != nil {
		return stored, err
	}
	// net/http detaches a dial and its handshake from the request's context, so each has its own bound.
	response, err := (&http.Transport{
		DialContext: func(context.Context, string, string) (net.Conn, error) {
			return transport.SelectNetwork(c.Network).Dial(ctx, endpoint)
		},
		TLSClientConfig:     c.Credentials.NewClientConfig(pki.ExpectMachine(machine)),
		TLSHandshakeTimeout: callTimeout,
		DisableKeepAlives:   true,
	}).RoundTrip(request)
	if err != nil {
		return stored, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return stored, fmt.Errorf("%s %s: %s", method, request.URL, response.Status)
	}
	err = json.NewDecoder(io.LimitReader(response.Body, maxBodyBytes)).Decode(&stored)
	return stored, err
}
