package plan

import "lumen.example/lumen.git/internal/base/region"

// ClearLaterRows makes a plan without UIDs one of the second release.
func ClearLaterRows(p *Plan) { p.legacy.laterRows, p.legacy.hasAllLaterRows = nil, false }

// ReuseRowsAsThirdRelease follows KeepLegacyFormat. That release also reused the rows of services with data.
func ReuseRowsAsThirdRelease(s *Successor) { s.active.lacksUIDs = false }

// SetDirectoryOwner gives a row the directory of another, as a rollback of the third release did.
func SetDirectoryOwner(p *Plan, heir, owner region.InstanceID) {
	p.legacy.directoryOwners = cloneMap(p.legacy.directoryOwners)

	p.legacy.directoryOwners[heir] = owner
}
