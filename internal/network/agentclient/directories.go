package agentclient

import (
	"context"
	"encoding/json"
	"net/http"
)

// ListUsedDirectories returns the directories with data on the machine of target that match one of directoryNames, by plan.MatchesDirectory.
func (c Client) ListUsedDirectories(ctx context.Context, target Target, directoryNames []string) (usedNames []string, err error) {
	body, err := json.Marshal(directoryNames)
	if err == nil {
		err = c.Call(ctx, target, http.MethodPost, "/v1/used-directories", body, &usedNames)
	}
	return usedNames, err
}
