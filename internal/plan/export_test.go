package plan

// ClearLaterRows makes a plan without UIDs one of the second release.
func ClearLaterRows(p *Plan) { p.legacy.laterRows, p.legacy.hasAllLaterRows = nil, false }
