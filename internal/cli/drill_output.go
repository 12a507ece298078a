package cli

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/term"

	"lumen.example/lumen.git/internal/agent/discovery"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal/drill"
)

// The shortest time between two progress lines.
const (
	terminalProgressInterval = 100 * time.Millisecond
	fileProgressInterval     = 2 * time.Second
)

// progressPrinter shows one updating line on a terminal, and periodic lines elsewhere. It is safe
// for concurrent use.
type progressPrinter struct {
	output   *os.File
	interval time.Duration
	// eraseSequence precedes every line, and terminator follows a progress line.
	eraseSequence, terminator string

	mutex      sync.Mutex
	lastUpdate time.Time
}

func newProgressPrinter(output *os.File) *progressPrinter {
	if term.IsTerminal(int(output.Fd())) && os.Getenv("TERM") != "dumb" {
		return &progressPrinter{output: output, interval: terminalProgressInterval, eraseSequence: "\r\x1b[K"}
	}
	return &progressPrinter{output: output, interval: fileProgressInterval, terminator: "\n"}
}

func (p *progressPrinter) updateLine(line string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if time.Since(p.lastUpdate) < p.interval {
		return
	}
	p.lastUpdate = time.Now()
	if width, _, err := term.GetSize(int(p.output.Fd())); err == nil && width > 0 {
		line = line[:min(len(line), width-1)] // a line that wraps cannot be erased
	}
	fmt.Fprint(p.output, p.eraseSequence+line+p.terminator)
}

func (p *progressPrinter) printMessage(message string) {
	fmt.Fprintln(p.output, p.eraseSequence+message)
}

func (p *progressPrinter) clearLine() { fmt.Fprint(p.output, p.eraseSequence) }

// formatKeepInstructions returns the commands to try on a cluster that --keep has left up.
func formatKeepInstructions(running *drill.Drill) string {
	var text strings.Builder
	compiled, layout := running.GetPlan(), running.GetLayout()
	text.WriteString("\nThe cluster stays up until Ctrl-C. In another terminal:\n")
	if index := slices.IndexFunc(compiled.Order, func(id region.ServiceID) bool {
		return compiled.Services[id].Type != manifest.TypeOneshot && len(compiled.Services[id].Instances) > 0
	}); index >= 0 {
		service, agent := compiled.Services[compiled.Order[index]].Name, region.MachineID(0)
		for int(agent) < len(compiled.Machines)-1 && running.GetAgentPID(agent) == 0 {
			agent++
		}
		address := compiled.Machines[agent].Address
		fmt.Fprintf(&text, "  curl --noproxy '*' http://%s:%d/v1/services/%s\n", address, discovery.DefaultHTTPPort, service)
		fmt.Fprintf(&text, "  dig @%s -p %d %s.service.lumen.\n", address, discovery.DefaultDNSPort, service)
	}
	executable := running.BuildNodeCommand(1)[0]
	fmt.Fprintf(&text, "  %s\n", formatShellCommand(executable, "status", "--config", layout.GetOperatorConfigPath()))
	text.WriteString("To kill a ledger node, and to restart it:\n")
	for _, node := range layout.Cluster.Nodes {
		if pid := running.GetNodePID(node.ID); pid != 0 {
			fmt.Fprintf(&text, "  kill -9 %d  # %s\n", pid, node.Name)
		}
		fmt.Fprintf(&text, "  %s &\n", formatShellCommand(running.BuildNodeCommand(node.ID)...))
	}
	return text.String()
}

var plainShellWord = regexp.MustCompile(`^[\w./-]+$`)

func formatShellCommand(arguments ...string) string {
	words := slices.Clone(arguments)
	for index, word := range words {
		if !plainShellWord.MatchString(word) {
			words[index] = "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
		}
	}
	return strings.Join(words, " ")
}
