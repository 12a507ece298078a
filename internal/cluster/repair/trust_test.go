package repair

import (
	"testing"

	"lumen.example/lumen.git/internal/network/pki"
)

func TestAuthorityCheckWhileNoAgentAnswers(t *testing.T) {
	var authorities [3]*pki.Authority
	var err error
	authorities[0], err = pki.NewAuthority("test")
	for index := 1; index < len(authorities) && err == nil; index++ {
		authorities[index], err = authorities[index-1].NewSuccessor()
	}
	if err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct {
		storedIndex, passedIndex int
		isAccepted               bool
	}{{0, 1, true}, {0, 2, true}, {1, 1, true}, {1, 0, false}, {2, 1, false}} {
		recovery := Recovery{trust: pki.Trust{RootsPEM: string(authorities[test.storedIndex].KeyPair.Certificate)}}
		if err := recovery.checkAuthority(authorities[test.passedIndex]); (err == nil) != test.isAccepted {
			t.Errorf("%+v: the error is %v", test, err)
		}
	}
}
