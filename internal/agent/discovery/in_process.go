package discovery

import (
	"context"
	"fmt"

	"lumen.example/lumen.git/internal/base/region"
)

// LookupFunc answers as an HTTP lookup without parameters does, and waits as long.
type LookupFunc func(ctx context.Context, service string) (Answer, error)

// NewLookupFunc returns the lookup of a caller inside the agent's process, without socket or encoding.
func NewLookupFunc(store *Store, machine region.MachineID) LookupFunc {
	resolver := newResolver(Config{Store: store, Machine: machine})
	isFinal := func(result lookupResult) bool { return !result.outcome.RequiresWait() }
	return func(ctx context.Context, service string) (Answer, error) {
		result, _ := resolver.awaitResult(ctx, Query{Service: service, Limit: DefaultLimit}, defaultWait, isFinal)
		if result.outcome != Answered {
			return Answer{}, fmt.Errorf("look up service %q: the outcome is %v", service, result.outcome)
		}
		return result.Answer, nil
	}
}
