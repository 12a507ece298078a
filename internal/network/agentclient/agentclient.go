// Package agentclient calls the operator endpoint of agents.
package agentclient

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"net/netip"
	"time"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/network/pki"
	"lumen.example/lumen.git/internal/network/transport"
	"lumen.example/lumen.git/internal/plan"
)

// DefaultTimeout bounds a call of a Client without a Timeout.
const DefaultTimeout = 3 * time.Second

// maxReplyBytes is above a log chunk and above the host reports of one relay group.
const maxReplyBytes = 4 << 20

// Target locates one agent.
type Target struct {
	Machine region.MachineID `json:"machine"`
	Address netip.Addr       `json:"address"`
}

// Locate returns the Target of a machine.
func Locate(compiled *plan.Plan, machine region.MachineID) Target {
	return Target{machine, compiled.Machines[machine].Address}
}

// Client makes one connection for each call, so that an idle agent holds none. Network and Timeout are optional.
type Client struct {
	Port        uint16
	Credentials *pki.Credentials
	Network     transport.Network
	Timeout     time.Duration
}

// Call sends body, which is JSON or nil, and decodes the answer into reply. A refusal is a *client.Error.
func (c Client) Call(ctx context.Context, target Target, method, path string, body []byte, reply any) error {
	return c.CallEndpoint(ctx, netip.AddrPortFrom(target.Address, c.Port), pki.ExpectMachine(target.Machine), method, path, body, reply)
}

// CallEndpoint is Call for any host that passes check.
func (c Client) CallEndpoint(ctx context.Context, endpoint netip.AddrPort, check pki.PeerCheck, method, path string, body []byte, reply any) error {
	timeout := cmp.Or(c.Timeout, DefaultTimeout)
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, "https://"+endpoint.String()+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	// net/http detaches a dial and its handshake from the request's context, so each has its own bound.
	response, err := (&http.Transport{
		DialContext: func(context.Context, string, string) (net.Conn, error) {
			return transport.SelectNetwork(c.Network).Dial(ctx, endpoint)
		},
		TLSClientConfig:     c.Credentials.NewClientConfig(check),
		TLSHandshakeTimeout: timeout,
		DisableKeepAlives:   true,
	}).RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	decoder := json.NewDecoder(io.LimitReader(response.Body, maxReplyBytes))
	if response.StatusCode == http.StatusOK {
		return decoder.Decode(reply)
	}
	refusal := &client.Error{StatusCode: response.StatusCode, Message: response.Status}
	_ = decoder.Decode(refusal) // Without a JSON body the status line is the message.
	return refusal
}

// FetchPeer returns the certificate that the host at endpoint presents in a handshake. It sends no request.
func (c Client) FetchPeer(ctx context.Context, endpoint netip.AddrPort, check pki.PeerCheck) (pki.Peer, error) {
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(c.Timeout, DefaultTimeout))
	defer cancel()
	connection, err := transport.SelectNetwork(c.Network).Dial(ctx, endpoint)
	if err != nil {
		return pki.Peer{}, err
	}
	secured := tls.Client(connection, c.Credentials.NewClientConfig(check))
	defer secured.Close()
	if err := secured.HandshakeContext(ctx); err != nil {
		return pki.Peer{}, err
	}
	return pki.GetPeer(new(secured.ConnectionState()))
}
