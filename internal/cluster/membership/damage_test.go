package membership

import (
	"bytes"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/network/pki"
	"lumen.example/lumen.git/internal/testsupport"
)

var discardLogger = slog.New(slog.DiscardHandler)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// openDirectory returns path as a new agent process sees it.
func openDirectory(t *testing.T, path string) *datadir.Directory {
	config := datadir.Config{Cluster: datadir.Cluster{Nodes: []datadir.Node{{ID: 1}}}}
	return &datadir.Directory{Path: path, Credentials: testsupport.NewAuthority(t).IssueMachine(0), Config: config}
}

func replaceText(t *testing.T, path, original, replacement string) {
	content, err := os.ReadFile(path)
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(path, bytes.Replace(content, []byte(original), []byte(replacement), 1), 0o600))
}

func buildMembership(id uint64, endpoint string) client.Membership {
	return client.Membership{HighestNodeID: id, Members: []client.Member{{ID: id, AgentEndpoint: netip.MustParseAddrPort(endpoint)}}}
}

func TestMembershipSurvivesDamageOfItsFile(t *testing.T) {
	expected := buildMembership(10_001, "10.0.0.2:7401")
	for name, damageFile := range map[string]func(path string){
		"highest_node_id": func(path string) { replaceText(t, path, ": 10001", ": 30001") },
		"agent_endpoint":  func(path string) { replaceText(t, path, "10.0.0.2", "10.0.0.3") },
		"truncated":       func(path string) { requireNoError(t, os.Truncate(path, 0)) },
		"deleted":         func(path string) { requireNoError(t, os.Remove(path)) },
	} {
		directory := openDirectory(t, t.TempDir())
		requireNoError(t, directory.WriteMembership(expected))
		damageFile(filepath.Join(directory.Path, datadir.MembersFile))
		if actual, _ := OpenStore(directory, discardLogger).Get(); !reflect.DeepEqual(actual, expected) || directory.DiffersFromCopy(datadir.MembersFile) {
			t.Errorf("%s: the membership is %+v, expected %+v and a repaired file", name, actual, expected)
		}
	}
}

func TestStoreAdoptsOtherContentOfEqualAge(t *testing.T) {
	store, expected := OpenStore(openDirectory(t, t.TempDir()), discardLogger), buildMembership(2, "10.0.0.2:7401")
	requireNoError(t, store.adopt(buildMembership(2, "10.0.0.3:7401")))
	requireNoError(t, store.adopt(expected))
	if actual, _ := store.Get(); !reflect.DeepEqual(actual, expected) {
		t.Errorf("the membership is %+v, expected %+v", actual, expected)
	}
}

func TestAcknowledgementEndsWithItsAgentProcess(t *testing.T) {
	announcer, announced := &Announcer{}, buildMembership(2, "10.0.0.2:7401")
	requireNoError(t, announcer.Announce(t.Context(), announced, nil, nil))
	announcer.NoteRegistration(0, 5)
	announcer.noteInformed(0)
	if announcer.NoteRegistration(0, 5); !announcer.IsInformed(0, announced) {
		t.Error("the acknowledgement of the present registration is lost")
	}
	if announcer.NoteRegistration(0, 6); announcer.IsInformed(0, announced) {
		t.Error("the acknowledgement of an earlier registration counts")
	}
}

func buildTrust(users ...string) (trust pki.Trust) {
	for _, user := range users {
		trust.Index++
		trust.Revocations = append(trust.Revocations, pki.Revocation{Identity: pki.NewOperatorIdentity(user), IssuedBefore: trust.Index})
	}
	return trust
}

func isUserRefused(directory *datadir.Directory, user string) bool {
	return directory.Credentials.CheckRevocation(pki.Peer{Identity: pki.NewOperatorIdentity(user), Authority: directory.Credentials.Self().Authority}) != nil
}

func TestRevocationsSurviveDamageOfTheirFile(t *testing.T) {
	for original, replacement := range map[string]string{"alice": "alicd", "{": "["} {
		path := t.TempDir()
		requireNoError(t, OpenTrustStore(openDirectory(t, path), discardLogger).Adopt(buildTrust("alice")))
		replaceText(t, filepath.Join(path, datadir.RevocationsFile), original, replacement)
		directory := openDirectory(t, path)
		if OpenTrustStore(directory, discardLogger); !isUserRefused(directory, "alice") {
			t.Errorf("alice is accepted after %q became %q", original, replacement)
		}
	}
}

func TestDamagedIndexWithoutChecksumHidesNoRevocation(t *testing.T) {
	directory := openDirectory(t, t.TempDir())
	requireNoError(t, os.WriteFile(filepath.Join(directory.Path, datadir.RevocationsFile), []byte(`{"version":1,"ledger_index":9}`), 0o600))
	requireNoError(t, OpenTrustStore(directory, discardLogger).Adopt(buildTrust("bob")))
	if stored, err := directory.ReadRevocations(); err != nil || !reflect.DeepEqual(stored, buildTrust("bob")) {
		t.Errorf("the stored trust is %+v, %v, expected the revocation of bob at index 1", stored, err)
	}
}

func TestRevocationTakesEffectDuringHungWrite(t *testing.T) {
	directory, result := openDirectory(t, t.TempDir()), make(chan error, 1)
	store := OpenTrustStore(directory, discardLogger)
	store.mutex.Lock()
	go func() { result <- store.Adopt(buildTrust("bob")) }()
	testsupport.WaitUntil(t, 10*time.Second, func() bool { return isUserRefused(directory, "bob") })
	store.mutex.Unlock()
	requireNoError(t, <-result)
}

func TestInstalledRootsAreCorrectedAtTheStoredIndex(t *testing.T) {
	former, err := pki.NewAuthority("test")
	requireNoError(t, err)
	successor, err := former.NewSuccessor()
	requireNoError(t, err)
	directory := openDirectory(t, t.TempDir())
	for startCount := range 2 {
		directory.Credentials, err = former.IssueCredentials(pki.NewAgentIdentity("m0", 0))
		requireNoError(t, err)
		requireNoError(t, OpenTrustStore(directory, discardLogger).Adopt(pki.Trust{Index: 1, RootsPEM: string(successor.RootsPEM)}))
		if names := directory.Credentials.Roots().Names(); len(names) != 2 {
			t.Errorf("after %d earlier starts the CAs are %q, expected both of the ledger", startCount, names)
		}
	}
}
