package supervisor

import (
	"regexp"
	"testing"
)

func FuzzNotification(f *testing.F) {
	f.Add("STATUS=READY=1\nREADY=10")
	f.Add("MAINPID=7\nREADY=1\n")
	assignment := regexp.MustCompile(`(?m)^READY=1$`)
	f.Fuzz(func(t *testing.T, message string) {
		if actual, expected := (notifyState{}).addMessage(message, 1).IsReady, assignment.MatchString(message); actual != expected {
			t.Fatalf("IsReady after %q = %t, expected %t", message, actual, expected)
		}
	})
}
