package inspect

import (
	"strings"
	"testing"
	"time"

	"lumen.example/lumen.git/client"
)

func TestStatusAdvisesPowerOnlyIfANodeIsUnreachable(t *testing.T) {
	for role, expected := range map[client.Role]bool{client.RoleFollower: false, client.RoleUnreachable: true} {
		text := formatStatus(t, &client.Status{Nodes: []client.NodeStatus{{Role: client.RoleFollower}, {Role: role}}})
		if strings.Contains(text, "Power on") != expected {
			t.Errorf("with a node that is %s, the status reads:\n%s", role, text)
		}
	}
}

func TestE1ServiceWithoutInstancesIsNotServed(t *testing.T) {
	progress := situation{services: "\n- {name: db, machines: [m1]}\n- {name: absent}"}.diagnoseAt(t, time.Minute).GetProgress()
	if progress.State != client.StateStalled || progress.ServicesUnserved != 1 {
		t.Errorf("state = %s with %d services unserved, expected stalled with 1", progress.State, progress.ServicesUnserved)
	}
}
