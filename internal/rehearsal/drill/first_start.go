package drill

import (
	"context"
	"errors"
	"fmt"

	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/rehearsal/drill/child"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

// ErrFirstStartViolation means that a promise was broken before the timed run began.
var ErrFirstStartViolation = errors.New("the untimed first start broke a promise")

// runFirstStart starts the whole region with zero durations and cuts its power, which leaves disks
// that say that everything is ready.
func runFirstStart(ctx context.Context, cluster *cluster, timed Config) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	config := Config{
		Manifest: timed.LedgerManifest, Scenario: scenario.NewDefault(timed.LedgerManifest), Speed: maxSpeed,
		Services: timed.Services, SingleThreadedFakes: timed.SingleThreadedFakes,
		AgentsPerProcess: timed.AgentsPerProcess, AgentOptions: timed.AgentOptions,
		ReportProgress: timed.ReportProgress, ReportAction: timed.ReportAction,
		Recorder: func(event history.Event) {
			if event.Kind == history.UnexpectedExit {
				cancel()
			}
		},
	}
	for _, starts := range config.Scenario.Starts {
		clear(starts)
	}
	if config.Services == child.RealServices {
		config.Services = child.InlineServices // a real command has no zero duration, and has side effects
	}
	first, err := powerOn(cluster, config, true)
	if err != nil {
		return err
	}
	result, err := first.Wait(ctx)
	if result.Violations > 0 {
		err = fmt.Errorf("%w:\n%s", ErrFirstStartViolation, result.FormatViolations())
	}
	err = errors.Join(err, first.powerOff())
	if err == nil {
		first.reportAction("%d of %d instances were ready when the power was cut", result.InstancesReady, result.InstancesDeclared)
	}
	return err
}
