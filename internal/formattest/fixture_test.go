package formattest

import (
	"errors"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/consensus"
	"lumen.example/lumen.git/internal/manifest/input/inputtest"
	"lumen.example/lumen.git/internal/rehearsal/report"
	"lumen.example/lumen.git/internal/server/recording"
	"lumen.example/lumen.git/internal/testsupport"
)

const (
	// currentFixture has the formats that this build writes. Its keys protect nothing.
	currentFixture = "testdata/cluster-3"
	// contentFile is what the build that wrote a fixture found in it.
	contentFile = "content.txt"
)

// Without ledger-3, an election needs the stored state of the witness on m1.
var fixtureHosts = []string{nodeDirectory, otherNodeDirectory, machineDirectory}

// describeFiles returns what can be read while no host runs.
func (c *testCluster) describeFiles() string {
	var text strings.Builder
	for _, host := range fixtureHosts {
		directory, err := datadir.Open(filepath.Join(c.root, host))
		requireNoError(c.t, err)
		initial, initialErr := directory.ReadInitialFiles()
		applied, appliedErr := directory.ReadAppliedPlan()
		members, membersErr := directory.ReadMembership()
		trust, trustErr := directory.ReadRevocations()
		logs, logsErr := consensus.ReadStoredLogs(directory.GetRaftDirectory())
		requireNoError(c.t, errors.Join(directory.ClusterDamage, initialErr, appliedErr, membersErr, trustErr, logsErr))
		fmt.Fprintf(&text, "%s: address %s, plan version %d, %d members, %d revocations, command %q, env %v\n", directory.Config.Identity.Name,
			directory.Config.Address, applied.Revision.Version(), len(members.Members), len(trust.Revocations), initial.Launches[0].Command, initial.Launches[0].Env)
		for _, log := range logs {
			requireNoError(c.t, log.Damage)
			fmt.Fprintf(&text, "log: snapshot at %d, entries to %d\n", log.Snapshot.Index, log.GetLastIndex())
		}
	}
	collection, err := recording.CollectFromDirectories([]string{filepath.Join(c.root, nodeDirectory)})
	requireNoError(c.t, err)
	recovery, err := report.BuildFromRecording(collection, 0)
	requireNoError(c.t, err)
	for _, action := range recovery.Actions {
		fmt.Fprintf(&text, "recording: %s %s at %.3f s\n", action.Action, action.Target, action.Seconds)
	}
	operator, err := client.NewOperator(filepath.Join(c.root, "operator.yaml"))
	requireNoError(c.t, err)
	fmt.Fprintf(&text, "operator.yaml: region %s, %d nodes\n", operator.GetRegion(), len(operator.GetMembership().Members))
	return text.String()
}

// describeCluster returns what the running cluster says of itself.
func (c *testCluster) describeCluster() string {
	var text strings.Builder
	progress := c.waitForReadyCount(2)
	fmt.Fprintf(&text, "state: %s\n", progress.State)
	for _, domain := range progress.Domains {
		fmt.Fprintf(&text, "budget: %s %v W\n", domain.Name, domain.BudgetWatts)
	}
	for _, event := range callLeader[client.EventList](c, "GET", "v1/events", "").Events {
		fmt.Fprintf(&text, "event: %d %s %s %s by %s: %s\n", event.LedgerIndex, event.Time.Format(time.RFC3339), event.Action, event.Target, event.Actor, event.Reason)
	}
	for _, version := range callLeader[client.PlanHistory](c, "GET", "v1/plans", "").Versions {
		fmt.Fprintf(&text, "plan: version %d at %d, retained %t\n", version.Version, version.LedgerIndex, version.IsRetained)
	}
	for _, member := range callLeader[client.MemberList](c, "GET", "v1/members", "").Members {
		fmt.Fprintf(&text, "member: %d %s %s, learner %t\n", member.ID, member.Name, member.RaftEndpoint, member.IsLearner)
	}
	for _, revocation := range callLeader[client.CertificateList](c, "GET", "v1/certificates", "").Revocations {
		fmt.Fprintf(&text, "revocation: %s before %d\n", revocation.Holder, revocation.IssuedBefore)
	}
	for _, instance := range []string{"setup/0", "db/0"} {
		detail := callLeader[client.InstanceDetail](c, "GET", "v1/instances/"+instance, "")
		fmt.Fprintf(&text, "instance: %s, generation %d, log %q\n", detail.Instance, detail.Generation, detail.LogTail)
	}
	chain := callLeader[client.Explanation](c, "GET", "v1/explain?target=web/0", "").Chain
	fmt.Fprintf(&text, "web/0 waits for: %v\n", column.Map(chain, func(cause client.Cause) client.CauseKind { return cause.Kind }))
	samples := callLeader[client.Timeline](c, "GET", "v1/timeline", "").InstancesReady
	fmt.Fprintf(&text, "timeline precedes the snapshot: %t\n", samples[0] != client.UnknownSample)
	return text.String()
}

func TestDataDirectoriesOfEarlierBuildsOpenWhole(t *testing.T) {
	testsupport.SkipIfShort(t)
	fixtures, _ := filepath.Glob("testdata/cluster-*")
	if !slices.Contains(fixtures, currentFixture) {
		t.Fatalf("fixtures = %v, expected %s among them", fixtures, currentFixture)
	}
	for _, fixture := range fixtures {
		t.Run(filepath.Base(fixture), func(t *testing.T) {
			c := copyCluster(t, fixture)
			actual := c.describeFiles()
			c.startHosts(fixtureHosts...)
			inputtest.CheckEqual(t, string(readFile(t, fixture, contentFile)), actual+c.describeCluster())
			callLeader[any](c, "POST", "v1/plans", `{"rollback_version": 1, "reason": "test", "request_id": "rollback"}`)
			if repair := regexp.MustCompile(`.*(damaged|state is lost|not restored).*`).Find(readFile(t, c.logPath)); repair != nil {
				t.Errorf("a host did not accept a file: %s", repair)
			}
		})
	}
}
