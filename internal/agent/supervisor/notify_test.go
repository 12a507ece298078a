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
		if actual, expected := announcesReadiness(message), assignment.MatchString(message); actual != expected {
			t.Fatalf("announcesReadiness(%q) = %t, expected %t", message, actual, expected)
		}
	})
}
