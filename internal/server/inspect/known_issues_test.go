package inspect

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/testsupport"
)

// While other machines have booted recently, the forecast expects m4 to boot, and queues its instances.
func TestKnownForecastCountsTheInstancesOfADeadMachine(t *testing.T) {
	const forecastTime, servingTime = time.Minute, 5 * time.Minute
	s := situation{boot: "m4,never", services: " [{name: web, min_ready: 1, start_watts: 100, start_estimate: 1m, machines: [m3, m3, m3, m3" + strings.Repeat(", m4", 20) + "]}]"}
	if state := s.diagnoseAt(t, servingTime).GetProgress().State; state != client.StateServing {
		t.Fatalf("the state after %v is %v, expected %v", servingTime, state, client.StateServing)
	}
	actual, limit := s.diagnoseAt(t, forecastTime).GetProgress().Forecast.ServingSeconds, (servingTime - forecastTime).Seconds()
	testsupport.ExpectKnownIssue(t, actual > 2*limit, fmt.Sprintf("the forecast is %.0f s, and the region serves within %.0f s", actual, limit))
}
