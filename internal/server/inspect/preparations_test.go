package inspect

import (
	"strings"
	"testing"
	"time"

	"lumen.example/lumen.git/client"
)

func TestStatusAndExplainShowPreparations(t *testing.T) {
	const services = `
  - {name: auth, machines: [m1], start_estimate: 20s}
  - {name: db, machines: [m1], depends_on: [auth], start_estimate: 10m, start_watts: 40, prepare: {estimate: 1m}}
  - {name: search, machines: [m3], depends_on: [db], start_watts: 90, prepare: {}}`
	explain := func(diagnosis *Diagnosis, name string) string {
		explanation, err := diagnosis.Explain(name)
		var text strings.Builder
		if err != nil || WriteExplanation(&text, explanation) != nil {
			t.Fatal(err)
		}
		return text.String()
	}
	early := situation{services: services}.diagnoseAt(t, 40*time.Second)
	expectInOrder(t, formatStatus(t, &client.Status{Progress: early.GetProgress()}), "RECOVERING.", "1 waiting, 1 being prepared", "db is being prepared: 1 in progress")
	expectInOrder(t, explain(early, "domain/pd-1"), "held by db/0", "preparing", "40 W")
	expectInOrder(t, explain(early, "search"), "1 not yet granted; it needs a timeout to run in pd-2")
	if forecast := early.GetProgress().Forecast.ServingSeconds; forecast < 540 || forecast > 620 {
		t.Errorf("the forecast is %v s, expected about 590: the rest of db after its preparation, and search", forecast)
	}
	expectInOrder(t, explain(situation{services: services}.diagnoseAt(t, 2*time.Minute), "db/0"), "db is starting", "prepare in this boot: 1 succeeded")

	hung := situation{services: services, durations: "db,0,600,0,never\n"}.diagnoseAt(t, 4*time.Minute)
	expectInOrder(t, formatStatus(t, &client.Status{Progress: hung.GetProgress()}), "STALLED", "the prepare command of db/0 on m1 is slow", "no timeout", "lumen logs db/0")
}
