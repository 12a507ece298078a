package plan

// ClearLaterRows makes a plan one of an earlier release.
func ClearLaterRows(p *Plan) { p.laterRows, p.orphanDirectories, p.hasLaterRows = nil, nil, false }

// ClearRowPairs is ClearLaterRows for a plan whose predecessors are not traced.
func ClearRowPairs(p *Plan) { p.laterRows = nil }
