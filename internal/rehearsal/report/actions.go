package report

import (
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/plan/target"
	"lumen.example/lumen.git/internal/rehearsal/measure"
	"lumen.example/lumen.git/internal/rehearsal/planning"
)

// parseTarget returns a function that reports whether the target of an action covers an instance.
func parseTarget(compiled *plan.Plan, text string) func(region.InstanceID, plan.Instance) bool {
	parsed, err := target.Parse(compiled, text, target.Region, target.Domain, target.Machine, target.Service, target.Instance)
	return func(id region.InstanceID, placement plan.Instance) bool {
		switch {
		case err != nil: // a replacement, or what a later plan has removed
			return id.IsReplacement()
		case parsed.Kind == target.Instance:
			return parsed.ID == uint32(id)
		default:
			return parsed.Contains(compiled, placement)
		}
	}
}

// listRepairs returns the actions that can let a start proceed.
func listRepairs(compiled *plan.Plan, actions []Action) (repairs []planning.Repair) {
	for _, action := range actions {
		repair := planning.Repair{Time: convertSeconds(action.Seconds), Covers: func(region.InstanceID, plan.Instance) bool { return true }}
		switch action.Action {
		case "resume", "arm", "apply", "move", "rollback":
			repair.EndsAttempts = true
		case "retry", "start":
			repair.EndsAttempts, repair.Covers = true, parseTarget(compiled, action.Target)
		case "set_budget", "waive":
			repair.Covers = parseTarget(compiled, action.Target)
		case "set_min_ready":
			lowered, err := target.Parse(compiled, action.Target, target.Service)
			repair.Covers = func(_ region.InstanceID, placement plan.Instance) bool {
				return err == nil && (uint32(placement.Service) == lowered.ID ||
					slices.ContainsFunc(compiled.Services[placement.Service].Dependencies, func(edge plan.EdgeID) bool { return uint32(compiled.Edges[edge].To) == lowered.ID }))
			}
		case "fence", "stay_off": // the power that they free may go to any instance
		default:
			continue
		}
		repairs = append(repairs, repair)
	}
	return repairs
}

// describeOrders returns the pause and the stops that hold at end.
func describeOrders(compiled *plan.Plan, actions []Action, isPaused bool, end time.Duration) measure.OrderDescriber {
	type order struct {
		Action
		covers func(region.InstanceID, plan.Instance) bool
	}
	var orders []order
	for _, action := range actions {
		if (action.Action == "stop" || action.Action == "start") && action.Seconds <= measure.ToSeconds(end) {
			orders = append(orders, order{action, parseTarget(compiled, action.Target)})
		}
	}
	return func(service region.ServiceID, index region.InstanceIndex) string {
		if isPaused {
			return "an operator has paused the region"
		}
		id := compiled.GetInstanceID(service, index)
		for _, order := range slices.Backward(orders) {
			if isCovered := order.covers(id, compiled.Instances[id]); isCovered && order.Action.Action == "stop" {
				return "an operator has stopped " + order.Target
			} else if isCovered {
				break
			}
		}
		return ""
	}
}
