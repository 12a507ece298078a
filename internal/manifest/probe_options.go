package manifest

import (
	"net/netip"
	"slices"
	"strconv"
	"time"

	"golang.org/x/net/http/httpguts"

	"lumen.example/lumen.git/internal/manifest/input"
)

// MaxAlsoCount bounds the connections of one probe.
const MaxAlsoCount = 64

// NetworkOptions are the fields of a Probe that need the kind tcp, http or grpc.
type NetworkOptions struct {
	Address netip.Addr `json:"address,omitzero"` // if set, it replaces the instance's
	// InitialDelay begins when the port first accepts a connection. No earlier event proves that the program has started.
	InitialDelay time.Duration `json:"initial_delay_ns,omitempty"`
	// SuccessDuration is the time for which an unready instance must pass without a failure.
	SuccessDuration time.Duration `json:"success_duration_ns,omitempty"`
	// Also has further probes that must pass. Their Interval and FailureThreshold do not apply.
	Also []Probe `json:"also,omitempty"`
	// IsOnce marks a member of Also that must pass once in each start, before any without it is run.
	IsOnce bool `json:"once,omitempty"`

	// These need ProbeHTTP.
	UsesTLS bool              `json:"tls,omitempty"`
	Headers map[string]string `json:"headers,omitempty"`
	// IsLikeKubelet follows redirects on the same host, reads the body, and sends the kubelet's default headers.
	IsLikeKubelet bool `json:"like_kubelet,omitempty"`
}

var (
	networkKinds      = []string{string(ProbeTCP), string(ProbeHTTP), string(ProbeGRPC)}
	httpOptionKeys    = []string{"tls", "headers", "like_kubelet"}
	networkOptionKeys = slices.Concat([]string{"port", "address", "initial_delay", "success_duration"}, httpOptionKeys)
	alsoProbeKeys     = slices.Concat(networkKinds, networkOptionKeys, []string{"timeout", "once"})
)

// IsValidProbeAddress reports whether address can be NetworkOptions.Address.
func IsValidProbeAddress(address netip.Addr) bool {
	return address.IsValid() && address.Zone() == "" && !address.IsMulticast()
}

// IsValidProbeHeader reports whether NetworkOptions.Headers can hold the header.
func IsValidProbeHeader(name, value string) bool {
	return httpguts.ValidHeaderFieldName(name) && httpguts.ValidHeaderFieldValue(value)
}

// parseNetworkOptions quotes no header in an error.
func parseNetworkOptions(record input.Record, kind ProbeKind) NetworkOptions {
	options := NetworkOptions{
		InitialDelay:    record.Get("initial_delay").ParseDuration(0),
		SuccessDuration: record.Get("success_duration").ParseDuration(0),
		IsOnce:          record.Get("once").ParseChoice(booleanNames, 0) == 1,
		UsesTLS:         record.Get("tls").ParseChoice(booleanNames, 0) == 1,
		IsLikeKubelet:   record.Get("like_kubelet").ParseChoice(booleanNames, 0) == 1,
	}
	if address := record.Get("address"); address.IsSet() {
		if options.Address, _ = netip.ParseAddr(address.ParseText()); !IsValidProbeAddress(options.Address) {
			address.ReportInvalid("the IP address of one host, without a zone")
		}
	}
	record.Get("headers").ParseEntries(func(name, value input.Value) {
		if !IsValidProbeHeader(name.ParseSecret(), value.ParseSecret()) {
			name.Reportf("an entry of headers is not valid in HTTP; expected NAME: value")
		}
		if options.Headers == nil {
			options.Headers = map[string]string{}
		}
		options.Headers[name.ParseSecret()] = value.ParseSecret()
	})
	if also := record.Get("also"); also.CountItems() > MaxAlsoCount {
		also.Reportf("also has %d probes; expected at most %d", also.CountItems(), MaxAlsoCount)
		return options
	}
	for item := range record.Get("also").ParseList() {
		probe := parseProbe(item, alsoProbeKeys, false)
		if options.Also = append(options.Also, probe); probe.Kind == ProbeDefault {
			item.Reportf("a probe in also has no kind; expected tcp, http or grpc")
		}
	}
	for _, key := range slices.Concat(networkOptionKeys[1:], []string{"also"}) { // parseProbe checks the port
		if value := record.Get(key); value.IsSet() && kind != ProbeHTTP && slices.Contains(httpOptionKeys, key) {
			value.Reportf("probe has %s, which needs http", key)
		} else if value.IsSet() && !slices.Contains(networkKinds, string(kind)) {
			value.Reportf("probe has %s, which needs tcp, http or grpc", key)
		}
	}
	return options
}

func (o NetworkOptions) addFields(fields *fieldList) {
	if o.Address.IsValid() {
		fields.add("address", input.FormatString(o.Address.String()))
	}
	fields.addDuration("initial_delay", o.InitialDelay, 0)
	fields.addDuration("success_duration", o.SuccessDuration, 0)
	fields.addUnlessDefault("once", strconv.FormatBool(o.IsOnce), "false")
	fields.addUnlessDefault("tls", strconv.FormatBool(o.UsesTLS), "false")
	fields.add("headers", formatEnvironment(o.Headers))
	fields.addUnlessDefault("like_kubelet", strconv.FormatBool(o.IsLikeKubelet), "false")
	fields.add("also", formatList(o.Also, formatProbe))
}
