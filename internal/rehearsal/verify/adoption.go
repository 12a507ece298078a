package verify

import "lumen.example/lumen.git/internal/history"

// Adopt is Observe for the start of a process that was granted before the record began. No rule judges that
// start, and the process counts in later checks as any other.
func (c *Checker) Adopt(start *history.Event) error {
	c.now = max(c.now, start.Time)
	c.checkDueGroups()
	report, checkCount := c.report, len(c.groupChecks)
	c.report = Report{ViolationsByRule: map[string]int{}}
	err := c.Observe(start)
	c.report = report
	if len(c.groupChecks) > checkCount {
		c.groupChecks, c.services[start.Service].hasGroupCheck = c.groupChecks[:checkCount], false
	}
	return err
}
