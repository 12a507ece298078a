// Command lumend runs Lumen's ledger node or agent, without the operator's and the rehearsals' code.
package main

import (
	"os"

	"lumen.example/lumen.git/internal/cli/daemon"
)

func main() { os.Exit(daemon.Run(os.Args[1:])) }
