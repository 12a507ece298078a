package region

import "time"

// LookupRepeatInterval separates a second request for a service from the several queries of one resolution.
const LookupRepeatInterval = time.Second

// MaxMachineLookups bounds the lookups of one heartbeat.
const MaxMachineLookups = 128

// Lookup says that the process of a grant, before its first readiness, has asked discovery for a service that was not ready.
type Lookup struct {
	Grant
	Service ServiceID
	// IsIdentified is false if the socket named no instance. Each starting instance of the machine then has the Lookup.
	IsIdentified bool
	// IsRepeated means that it asked again, LookupRepeatInterval or more later, while the service was still not ready.
	IsRepeated bool
}
