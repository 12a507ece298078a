package supervisor

import (
	"errors"
	"fmt"
	"os"
	"os/user"
	"strconv"
	"strings"
	"syscall"
)

// An account is the resolved user of a service. The zero value is the agent's own.
type account struct {
	credential  *syscall.Credential // nil if the IDs are the agent's
	environment map[string]string
}

// lookUpAccount resolves manifest.Launch.User. As in systemd, a declared group replaces the user's own.
func lookUpAccount(declared string) (account, error) {
	if declared == "" {
		return account{}, nil
	}
	userName, groupName, hasGroup := strings.Cut(declared, ":")
	entry, err := lookUpUser(userName)
	if err == nil && hasGroup {
		entry.Gid, err = lookUpGroupID(groupName)
	}
	var groupIDs []string
	if err == nil && entry.Username != "" {
		groupIDs, err = entry.GroupIds() // as initgroups: entry.Gid, and the groups that list the user
	}
	if err != nil {
		return account{}, fmt.Errorf("resolve user %q: %w", declared, err)
	}
	var ids []uint32
	for _, text := range append([]string{entry.Uid, entry.Gid}, groupIDs...) {
		id, isValid := parseID(text)
		if !isValid {
			return account{}, fmt.Errorf("resolve user %q: invalid ID %q", declared, text)
		}
		ids = append(ids, id)
	}
	var result account
	if entry.Username != "" {
		result.environment = map[string]string{"HOME": entry.HomeDir, "USER": entry.Username, "LOGNAME": entry.Username}
	}
	if os.Geteuid() == 0 {
		result.credential = &syscall.Credential{Uid: ids[0], Gid: ids[1], Groups: ids[2:]}
	} else if int(ids[0]) != os.Geteuid() || int(ids[1]) != os.Getegid() {
		return account{}, fmt.Errorf("user %q needs an agent that runs as root; this one has user ID %d", declared, os.Geteuid())
	}
	return result, nil
}

// lookUpUser gives a numeric ID without an entry the group of the same number.
func lookUpUser(name string) (entry *user.User, err error) {
	lookUp := user.Lookup
	if _, isNumeric := parseID(name); isNumeric {
		lookUp = user.LookupId
	}
	entry, err = lookUp(name)
	if errors.As(err, new(user.UnknownUserIdError)) {
		return &user.User{Uid: name, Gid: name}, nil
	}
	return entry, err
}

func lookUpGroupID(name string) (string, error) {
	if _, isNumeric := parseID(name); isNumeric {
		return name, nil
	}
	group, err := user.LookupGroup(name)
	if err != nil {
		return "", err
	}
	return group.Gid, nil
}

func parseID(text string) (uint32, bool) {
	id, err := strconv.ParseUint(text, 10, 32)
	return uint32(id), err == nil
}
