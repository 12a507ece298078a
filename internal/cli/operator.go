package cli

import (
	"cmp"
	"errors"
	"os"

	"github.com/spf13/cobra"

	"lumen.example/lumen.git/client"
)

// connectOperator makes command find a cluster through --config or LUMEN_CONFIG, and call run.
func connectOperator(command *cobra.Command, run func(operator *client.Operator, arguments []string) error) *cobra.Command {
	command.Flags().String("config", "", "the cluster's operator.yaml (default: $LUMEN_CONFIG)")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		operator, path, err := openOperator(command)
		if err != nil {
			return err
		}
		defer operator.Close()
		err = run(operator, arguments)
		if err := operator.SaveConfig(); err != nil {
			command.PrintErrf("warning: the present ledger nodes were not saved in %s: %v\n", path, err)
		}
		return err
	}
	return command
}

func openOperator(command *cobra.Command) (operator *client.Operator, configPath string, err error) {
	configPath = cmp.Or(command.Flag("config").Value.String(), os.Getenv("LUMEN_CONFIG"))
	if configPath == "" {
		return nil, "", errors.New("no cluster given: pass --config or set LUMEN_CONFIG to the operator.yaml that lumen init or lumen drill wrote")
	}
	operator, err = client.NewOperator(configPath)
	return operator, configPath, err
}
