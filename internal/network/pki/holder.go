package pki

import (
	"fmt"
	"regexp"
	"strings"
)

// A user's name may be an e-mail address. It is lowercase, so that a revocation cannot miss it by case.
const userNamePattern = `^[a-z0-9][a-z0-9._@-]{0,63}$`

var holderKinds = map[Role]string{RoleLedger: "node", RoleAgent: "machine", RoleOperator: "user", RoleReadOnly: "user", RoleIssuer: "issuer"}

// FormatHolder returns the identity as commands take it: node/NAME, machine/NAME, user/NAME or issuer/NAME.
func (i Identity) FormatHolder() string { return holderKinds[i.Role] + "/" + i.Name }

// ParseHolder reverses FormatHolder, except that the ID is 0 and each user has RoleOperator.
func ParseHolder(holder string) (Identity, error) {
	for _, role := range []Role{RoleLedger, RoleAgent, RoleOperator, RoleIssuer} {
		if name, hasKind := strings.CutPrefix(holder, holderKinds[role]+"/"); hasKind {
			if (role == RoleOperator || role == RoleIssuer) && !regexp.MustCompile(userNamePattern).MatchString(name) {
				return Identity{}, fmt.Errorf("%s name %q must have 1 to 64 lowercase letters, digits or . _ @ -, and begin with a letter or digit", holderKinds[role], name)
			}
			return Identity{Role: role, Name: name}, nil
		}
	}
	return Identity{}, fmt.Errorf("%q is not user/NAME, machine/NAME, node/NAME or issuer/NAME", holder)
}
