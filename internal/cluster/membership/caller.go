package membership

import (
	"context"
	"sync"
	"time"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/network/agentclient"
	"lumen.example/lumen.git/internal/network/pki"
	"lumen.example/lumen.git/internal/network/transport"
	"lumen.example/lumen.git/internal/plan"
)

// callInterval allows 500 handshakes a second, and about 1,500 open sockets if no machine answers.
const callInterval = 2 * time.Millisecond

// Caller calls the Store of agents. Network is optional.
type Caller struct {
	Plan        *plan.Plan
	Port        uint16
	Credentials *pki.Credentials
	Network     transport.Network
}

// callMachines passes each answer to receive, one at a time. A failed call is normal: the machine is off.
func (c Caller) callMachines(ctx context.Context, machines []region.MachineID, method string, body []byte, receive func(region.MachineID, client.Membership)) {
	var mutex sync.Mutex
	paceCalls(ctx, machines, func(machine region.MachineID) {
		if stored, err := c.callMachine(ctx, machine, method, body); err == nil {
			mutex.Lock()
			defer mutex.Unlock()
			receive(machine, stored)
		}
	})
}

// paceCalls starts one call each callInterval until ctx ends, and waits for them.
func paceCalls(ctx context.Context, machines []region.MachineID, call func(region.MachineID)) {
	var calls sync.WaitGroup
	for i := 0; i < len(machines) && ctx.Err() == nil; i++ {
		calls.Go(func() { call(machines[i]) })
		time.Sleep(callInterval)
	}
	calls.Wait()
}

func (c Caller) newAgentClient() agentclient.Client {
	return agentclient.Client{Port: c.Port, Credentials: c.Credentials, Network: c.Network}
}

func (c Caller) callMachine(ctx context.Context, machine region.MachineID, method string, body []byte) (stored client.Membership, err error) {
	err = c.newAgentClient().Call(ctx, agentclient.Locate(c.Plan, machine), method, resourcePath, body, &stored)
	return stored, err
}
