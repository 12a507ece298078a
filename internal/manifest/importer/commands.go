package importer

import (
	"slices"
	"strings"
	"time"
)

// The unready_timeout of an imported service, by the meaning of a failed probe.
const (
	// DeadTimeout applies where the probe fails only if the unit or container does not run.
	DeadTimeout = 10 * time.Second
	// UnhealthyTimeout applies to a health check, whose failure may be transient.
	UnhealthyTimeout = time.Minute
)

// BuildOneshotCommand returns a command that runs start, and then stop unless start succeeded. A
// supervisor's client may exit on SIGTERM while the work continues, and the grant must outlast the work.
func BuildOneshotCommand(start, stop []string) []string {
	quoted := make([]string, len(stop))
	for index, argument := range stop {
		quoted[index] = "'" + strings.ReplaceAll(argument, "'", `'\''`) + "'"
	}
	script := `trap : TERM; "$@" && exit; status=$?; trap '' TERM; ` + strings.Join(quoted, " ") + `; exit $status`
	return slices.Concat([]string{"sh", "-c", script, "sh"}, start)
}
