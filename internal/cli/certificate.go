package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/cli/cmdline"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/cluster/rotation"
	"lumen.example/lumen.git/internal/network/pki"
)

// announcementTimeout covers the calls to each machine of a region of 5 times the full size.
const announcementTimeout = 20 * time.Minute

func init() { registerCommand(newCertificateCommand) }

func newCertificateCommand() *cobra.Command {
	return newCommandGroup("certificate", "Issue, revoke and rotate certificates",
		newCertificateListCommand(), newCertificateIssueCommand(), newCertificateRevokeCommand(), newCertificateRotateCommand(),
		newCommandGroup("rotate-ca", "Replace the CA and every certificate, without an outage", newRotationBeginCommand(), newRotationFinishCommand()))
}

func addReasonFlag(command *cobra.Command) *string {
	return addRequiredFlag(command, "reason", "`text` that lumen events shows beside your name")
}

// extendTimeout changes the default of connectLeader's flag, for a command that waits for every machine.
func extendTimeout(command *cobra.Command) *cobra.Command {
	flag := command.Flags().Lookup("timeout")
	flag.DefValue, flag.Usage = announcementTimeout.String(), "longest wait for a leader and the machines"
	cobra.CheckErr(flag.Value.Set(flag.DefValue))
	return command
}

// connectIssuer is connectLeader for a command that needs the CA's key. It prints the text that run returns.
func connectIssuer(command *cobra.Command, run func(context.Context, *rotation.Issuer, []string) (string, error)) *cobra.Command {
	authorityDirectory, reason := addRequiredFlag(command, "ca", "the `directory` of the CA"), addReasonFlag(command)
	return extendTimeout(connectLeader(command, func(ctx context.Context, operator *client.Operator, arguments []string) error {
		issuer, err := rotation.NewIssuer(ctx, operator, *authorityDirectory, *reason)
		if err != nil {
			return err
		}
		text, err := run(ctx, issuer, arguments)
		if err == nil {
			_, err = fmt.Fprintln(command.OutOrStdout(), text)
		}
		return err
	}))
}

func newCertificateListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "Show the trusted CAs, the revocations, and the machines that lack them", Args: cobra.NoArgs}
	asJSON := command.Flags().Bool("json", false, "print one JSON object")
	return connectLeader(command, func(ctx context.Context, operator *client.Operator, _ []string) error {
		list, err := operator.ListCertificates(ctx)
		if err != nil {
			return err
		}
		if *asJSON {
			return printJSON(command, list)
		}
		text := "Trusted CAs: " + strings.Join(list.Authorities, ", ") + "\n"
		for _, revocation := range list.Revocations {
			if !revocation.IsImplied {
				text += fmt.Sprintf("Revoked: %s, if issued before ledger index %d\n", revocation.Holder, revocation.IssuedBefore)
			}
		}
		if count := len(list.UninformedMachines); count > 0 {
			text += fmt.Sprintf("Machines not informed yet: %d, such as %s\n", count, list.UninformedMachines[0])
		}
		_, err = fmt.Fprint(command.OutOrStdout(), text)
		return err
	})
}

func newCertificateIssueCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "issue user/NAME|machine/NAME|node/NAME|issuer/NAME",
		Short: "Write new credentials to a directory",
		Long: "Write new credentials to a directory: for a user, with an operator.yaml; for a host, three files that replace\n" +
			"those in its data directory. Earlier certificates stay valid until they are revoked.\n" +
			"An issuer signs only the certificates of machines, so that they can join while the CA is offline.",
		Args: cobra.ExactArgs(1),
	}
	authorityDirectory, outputDirectory := addRequiredFlag(command, "ca", "the `directory` of the CA"), addRequiredFlag(command, "output", "the `directory` to create")
	role := command.Flags().String("role", string(pki.RoleReadOnly), "a user's `role`: read-only or operator")
	reason := command.Flags().String("reason", "", "`text` that lumen events shows beside your name (required without --offline)")
	isOffline := command.Flags().Bool("offline", false, "issue to a user whose name was never revoked, without a leader and without an event")
	command.MarkFlagsOneRequired("reason", "offline")
	cmdline.CompleteFlagValues(command, "role", string(pki.RoleReadOnly), string(pki.RoleOperator))
	return connectLeader(command, func(ctx context.Context, operator *client.Operator, arguments []string) error {
		identity, err := pki.ParseHolder(arguments[0])
		if err = errors.Join(err, datadir.CheckAbsent(*outputDirectory)); err != nil {
			return err
		}
		instruction := fmt.Sprintf("Copy the files in %s into the host's data directory, and restart Lumen there.", *outputDirectory)
		if identity.Role == pki.RoleIssuer {
			instruction = fmt.Sprintf("Commands that add machines accept --ca %s in place of the CA.", *outputDirectory)
		} else if identity.IsUser() {
			identity.Role = pki.Role(*role)
			if !identity.IsUser() {
				return fmt.Errorf("--role is %q, expected read-only or operator", *role)
			}
			instruction = fmt.Sprintf("%s has the role %s with --config %s.", identity.Name, identity.Role, datadir.Layout{Root: *outputDirectory}.GetOperatorConfigPath())
		}
		if *isOffline {
			err = rotation.IssueOffline(operator, *authorityDirectory, identity, *outputDirectory)
		} else {
			var issueIndex uint64
			issueIndex, err = rotation.Issue(ctx, operator, *authorityDirectory, *reason, identity, *outputDirectory)
			if identity.Role != pki.RoleIssuer { // whose revocation would silence its machines
				instruction += fmt.Sprintf("\nTo withdraw its earlier certificates: lumen certificate revoke %s --issued-before %d --reason TEXT", arguments[0], issueIndex)
			}
		}
		if err == nil {
			_, err = fmt.Fprintln(command.OutOrStdout(), instruction)
		}
		return err
	})
}

func newCertificateRevokeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "revoke user/NAME|machine/NAME|issuer/NAME",
		Short: "Refuse a holder's certificates everywhere, and end their connections",
		Long: "Refuse a holder's certificates everywhere, and end their connections. It needs no CA key.\n" +
			"A revoked machine becomes silent: its instances keep running and keep their power, but leave discovery.\n" +
			"So does each machine whose certificate is from a revoked issuer.",
		Args: cobra.ExactArgs(1),
	}
	reason := addReasonFlag(command)
	issuedBefore := command.Flags().Uint64("issued-before", 0, "spare the certificates issued at this ledger `index` or later; required for node/NAME")
	return extendTimeout(connectLeader(command, func(ctx context.Context, operator *client.Operator, arguments []string) error {
		change := client.CertificateChange{Action: client.ActionRevoke, Holder: arguments[0], IssuedBefore: *issuedBefore, Reason: *reason}
		err := rotation.CommitAndAnnounce(ctx, operator, change)
		if err == nil {
			_, err = fmt.Fprintf(command.OutOrStdout(), "Revoked %s. Every confirmed machine knows, and the others learn it when they return.\n", arguments[0])
		}
		return err
	}))
}

func newCertificateRotateCommand() *cobra.Command {
	command := &cobra.Command{Use: "rotate machine/NAME|node/NAME", Short: "Replace a running host's key, and revoke its earlier certificates", Args: cobra.ExactArgs(1)}
	return connectIssuer(command, func(ctx context.Context, issuer *rotation.Issuer, arguments []string) (string, error) {
		return arguments[0] + " has a new key, and its earlier certificates are revoked.", issuer.RotateHost(ctx, arguments[0])
	})
}

func newRotationBeginCommand() *cobra.Command {
	command := &cobra.Command{Use: "begin", Short: "Create the next CA, and make every host trust both", Args: cobra.NoArgs}
	outputDirectory := addRequiredFlag(command, "output", "the `directory` to create for the new CA")
	return connectIssuer(command, func(ctx context.Context, issuer *rotation.Issuer, _ []string) (string, error) {
		return fmt.Sprintf("Both CAs are trusted. From now on pass --ca %s to every command.\n"+
			"Give each user a new certificate with lumen certificate issue, then use yours for lumen certificate rotate-ca finish.",
			*outputDirectory), issuer.BeginRotation(ctx, *outputDirectory)
	})
}

func newRotationFinishCommand() *cobra.Command {
	command := &cobra.Command{Use: "finish", Short: "Give every host a certificate from --ca, and retire the other CA", Args: cobra.NoArgs}
	isForced := command.Flags().Bool("force", false, "lock out the machines that do not answer; each then needs lumen certificate issue")
	return connectIssuer(command, func(ctx context.Context, issuer *rotation.Issuer, _ []string) (string, error) {
		skipped, err := issuer.FinishRotation(ctx, *isForced)
		for _, failure := range skipped {
			command.PrintErrln("locked out:", failure)
		}
		return "Only this CA is trusted. If it is new, replace each user's ca.pem by this CA's certificate.pem.", err
	})
}
