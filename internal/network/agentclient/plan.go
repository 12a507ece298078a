package agentclient

import (
	"context"
	"fmt"
	"net/http"

	"lumen.example/lumen.git/internal/plan"
)

// PlanPartBytes is the length of each answer of GET /v1/plan but the last. In base64 it stays below maxReplyBytes.
const PlanPartBytes = 2 << 20

// FetchPlan returns the plan that the agent of target has applied. Its checksums show a change between two parts.
func (c Client) FetchPlan(ctx context.Context, target Target) (*plan.Plan, error) {
	var encoded []byte
	for len(encoded) <= plan.MaxBundleBytes {
		var part []byte
		if err := c.Call(ctx, target, http.MethodGet, fmt.Sprint("/v1/plan?offset=", len(encoded)), nil, &part); err != nil {
			return nil, err
		}
		if encoded = append(encoded, part...); len(part) < PlanPartBytes {
			break
		}
	}
	return plan.Decode(encoded)
}
