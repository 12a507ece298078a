package discovery

import "strings"

// srvProtocols are the protocol labels of RFC 2782. A manifest does not say which one a port has, so both list it.
var srvProtocols = []string{"_tcp", "_udp"}

// parseSRVName returns the service that an RFC 2782 name stands for. name is in lower case and lacks serviceSuffix.
// HAProxy and others take a name for that of SRV records only if it begins with "_". The forms are _SERVICE._tcp,
// and _ANY._tcp.SERVICE for a client that adds the two labels itself.
func parseSRVName(name string) (service string, isSRVName bool) {
	for _, protocol := range srvProtocols {
		if service, hasProtocol := strings.CutSuffix(name, "."+protocol); hasProtocol && strings.HasPrefix(service, "_") {
			return service[1:], true
		}
	}
	first, parent, _ := strings.Cut(name, ".")
	service, isSRVName = parseSRVParent(parent)
	return service, isSRVName && strings.HasPrefix(first, "_")
}

// parseSRVParent is parseSRVName for _tcp.SERVICE, which has no record and must exist for the names below it.
func parseSRVParent(name string) (service string, isParent bool) {
	protocol, service, _ := strings.Cut(name, ".")
	return service, protocol == srvProtocols[0] || protocol == srvProtocols[1]
}
