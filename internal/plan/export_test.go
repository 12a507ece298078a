package plan

// ClearLaterRows makes a plan one of an earlier release.
func ClearLaterRows(p *Plan) { p.laterRows, p.hasLaterRows = nil, false }
