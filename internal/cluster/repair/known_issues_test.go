package repair

import (
	"testing"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/network/pki"
	"lumen.example/lumen.git/internal/testsupport"
)

func TestKnownBackupFromBetweenTwoRotationsNeedsARunningAgent(t *testing.T) {
	var authorities [3]*pki.Authority
	var err error
	authorities[0], err = pki.NewAuthority("test")
	for index := 1; index < len(authorities) && err == nil; index++ {
		authorities[index], err = authorities[index-1].NewSuccessor()
	}
	if err != nil {
		t.Fatal(err)
	}
	recovery := Recovery{trust: pki.Trust{RootsPEM: string(authorities[1].KeyPair.Certificate)}}
	isRefused := recovery.checkAuthority(authorities[2]) != nil
	recovery.survey.AnsweringMachines = []region.MachineID{0}
	if err := recovery.checkAuthority(authorities[2]); err != nil {
		t.Fatalf("checkAuthority() = %v while an agent answers", err)
	}
	testsupport.ExpectKnownIssue(t, isRefused, "lumen recover refuses the present CA while no agent answers")
}
