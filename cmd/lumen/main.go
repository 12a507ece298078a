// Command lumen brings a datacenter region back from total power loss.
package main

import (
	"os"

	"lumen.example/lumen.git/internal/cli"
	"lumen.example/lumen.git/internal/cluster/plansync/kubewatch"
)

func main() { os.Exit(cli.Run(os.Args[1:], cli.NewSyncCommand(kubewatch.Start))) }
