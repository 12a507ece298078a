package rotation

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/network/agentclient"
	"lumen.example/lumen.git/internal/network/pki"
)

// AllHosts is the holder of a change that concerns the whole cluster.
const AllHosts = "region"

const (
	certificatePath    = "/v1/host/certificate"
	maxConcurrentCalls = 128
	hostTimeout        = 10 * time.Second // includes four syncs on the host
)

// NewHost describes a ledger node or an agent.
func NewHost(identity pki.Identity, endpoint netip.AddrPort) client.Host {
	return client.Host{Holder: identity.FormatHolder(), ID: identity.ID, Endpoint: endpoint}
}

// GetIdentity reverses NewHost.
func GetIdentity(host client.Host) pki.Identity {
	identity, _ := pki.ParseHolder(host.Holder) // no certificate has the zero identity
	identity.ID = host.ID
	return identity
}

// FindHost compares holders without case.
func FindHost(hosts []client.Host, holder string) (client.Host, error) {
	for _, host := range hosts {
		if strings.EqualFold(host.Holder, holder) {
			return host, nil
		}
	}
	return client.Host{}, fmt.Errorf("%q is no machine/NAME or node/NAME of this cluster", holder)
}

// callHost reaches a host directly, so that no ledger node sees another host's key.
func (i *Issuer) callHost(ctx context.Context, host client.Host, method string, body []byte) (reply client.HostCertificate, err error) {
	identity := GetIdentity(host)
	caller := agentclient.Client{Credentials: i.credentials, Timeout: hostTimeout}
	if err = caller.CallEndpoint(ctx, host.Endpoint, pki.ExpectIdentity(identity.Role, identity.ID), method, certificatePath, body, &reply); err != nil {
		err = fmt.Errorf("%s: %s", host.Holder, err.Error()) // not wrapped: its timeout is not that of the command
	}
	return reply, err
}

// installCertificate returns once the host has synced a new key pair from authority.
func (i *Issuer) installCertificate(ctx context.Context, authority *pki.Authority, host client.Host) error {
	pair, err := authority.Issue(GetIdentity(host), host.Endpoint.Addr())
	if err != nil {
		return err
	}
	body, err := json.Marshal(pair)
	if err == nil {
		_, err = i.callHost(ctx, host, http.MethodPut, body)
	}
	return err
}

// visitHosts calls visit concurrently, and returns its errors.
func visitHosts(hosts []client.Host, visit func(index int, host client.Host) error) []error {
	failures := make([]error, len(hosts))
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentCalls)
	for index, host := range hosts {
		calls.Go(func() error {
			failures[index] = visit(index, host)
			return nil
		})
	}
	_ = calls.Wait()
	return slices.DeleteFunc(failures, func(err error) bool { return err == nil })
}
