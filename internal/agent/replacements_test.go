package agent

import (
	"testing"

	"lumen.example/lumen.git/internal/agent/supervisor"
	"lumen.example/lumen.git/internal/base/region"
)

func TestCanceledReplacementFetchIsNotAwaited(t *testing.T) {
	loader := replacementLoader{cancelFetch: func() {}, fetched: make(chan map[region.InstanceID]supervisor.Spec)}
	if loader.close(); loader.fetched != nil {
		t.Error("the fetch counts as in progress after its cancellation, so the next registration would not repeat it")
	}
}
