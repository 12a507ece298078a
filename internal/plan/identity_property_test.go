package plan_test

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"lumen.example/lumen.git/internal/agent/instancedir"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
)

// database is an instance as its operator knows it.
type database struct {
	token      string // is in its data
	host, port int
}

func (d database) formatPlacement() string { return fmt.Sprintf("m%d:%d", d.host, d.port) }

// operatorModel changes a plan at random, and knows whose data each instance must find. It never reads a UID to decide that.
type operatorModel struct {
	*planHistory
	random  *rapid.T
	usesIDs bool
	intents []operatorIntent // by version
	// directories has the directory with the data of each token and host.
	directories map[string]string
	tokensByUID map[region.InstanceUID]string
	addedCount  int
	// mayRefuse is set once the plan may lack the owner of a directory.
	mayRefuse           bool
	hasUndeclaredRename bool
	// retirementHosts has, by token, the host from which a change of its own has removed the instance.
	retirementHosts map[string]int
	// wasRemoved is by token, and wasRetired has those that a step "remove" has removed.
	wasRemoved, wasRetired map[string]bool
}

type operatorIntent struct {
	databases    []database
	renameCounts [hostCount]int
	lacksHost    bool // no later step returns to this version
}

func (m *operatorModel) listDatabases() []database {
	return slices.Clone(m.intents[len(m.intents)-1].databases)
}

// declare adds the ids that a refusal names.
func (m *operatorModel) declare(databases []database) error {
	formatManifest := func(getID func(database) string) string {
		var entries []string
		for _, d := range databases {
			entries = append(entries, strings.TrimSuffix(d.formatPlacement()+"#"+getID(d), "#"))
		}
		return strings.Join(entries, " ")
	}
	err := m.tryManifest(formatManifest(func(d database) string { return map[bool]string{true: d.token}[m.usesIDs] }))
	if errors.Is(err, errAmbiguous) && !m.isLegacy && !m.usesIDs {
		err = m.tryManifest(formatManifest(func(d database) string {
			index := slices.IndexFunc(m.listDatabases(), func(former database) bool { return former.token == d.token })
			return m.lastSuccessor.FormatManifestID(m.getActive().Services[0].Instances[index])
		}))
	}
	return err
}

// commit checks the launches of a change. Only a plan without UIDs may refuse one.
func (m *operatorModel) commit(databases []database, err error) {
	m.random.Logf("%v with the renames %v: %v, %v", databases, m.renameCounts, err, m.launches)
	if err != nil && !m.isLegacy {
		m.t.Fatal(err)
	} else if err != nil {
		m.renameCounts = m.intents[len(m.intents)-1].renameCounts
		return
	}
	for i := 0; len(m.intents) > 0 && i < len(m.listDatabases()); i++ {
		token := m.listDatabases()[i].token
		m.wasRemoved[token] = m.wasRemoved[token] || !slices.ContainsFunc(databases, func(d database) bool { return d.token == token })
	}
	m.intents = append(m.intents, operatorIntent{databases, m.renameCounts, slices.Contains(m.isAbsent[:], true)})
	for _, d := range databases {
		delete(m.retirementHosts, d.token)
	}
	for index, d := range databases {
		if m.isDown[d.host] {
			continue
		}
		if m.launches[index].refusal != nil && (m.mayRefuse || m.hasUnexplainedData(d)) {
			m.isLegacy = false // a choice needs UIDs
			choice := region.ChoiceNewData
			if name, hasData := m.directories[fmt.Sprint(d.token, " ", d.host)]; hasData {
				choice = region.DirectoryChoice(name)
			}
			m.chooseDirectory(index, choice)
			m.intents = append(m.intents, m.intents[len(m.intents)-1])
		}
		m.checkLaunch(d.token, m.launches[index])
		if active := m.getActive(); active.HasUIDs() {
			uid := active.GetUID(active.Services[0].Instances[index])
			if token, isKnown := m.tokensByUID[uid]; isKnown && token != d.token {
				m.t.Fatalf("%s has UID %s, which %s has had", d.token, uid, token)
			}
			m.tokensByUID[uid] = d.token
		}
	}
}

// hasUnexplainedData reports whether d has no data on its host, and that has the data of an instance which is neither declared nor retired there.
// A retirement does not count for one that has been removed itself.
func (m *operatorModel) hasUnexplainedData(d database) bool {
	for key := range m.directories {
		token, isOnHost := strings.CutSuffix(key, fmt.Sprint(" ", d.host))
		host, isRetired := m.retirementHosts[token]
		isDeclared := slices.ContainsFunc(m.listDatabases(), func(other database) bool { return other.token == token })
		if isOnHost && !isDeclared && (!isRetired || host != d.host || m.wasRemoved[d.token]) && !strings.HasPrefix(token, "replacement") {
			return m.directories[fmt.Sprint(d.token, " ", d.host)] == ""
		}
	}
	return false
}

// renameWithoutDeclaration gives a host another address and a new or a former name, and its instances other ports.
func (m *operatorModel) renameWithoutDeclaration(host int) {
	m.recordMoves()
	databases := m.listDatabases()
	if m.mayRefuse, m.hasUndeclaredRename, m.omitsRenamedFrom = true, true, true; rapid.Bool().Draw(m.random, "two changes") && !m.isLegacy {
		others := slices.DeleteFunc(m.listDatabases(), func(d database) bool { return d.host == host })
		m.isAbsent[host] = true
		m.commit(others, m.declare(others))
		m.isAbsent[host] = false
	}
	if m.renameCounts[host] > 0 && rapid.Bool().Draw(m.random, "former name") {
		m.renameCounts[host]--
	} else {
		m.renameCounts[host]++
	}
	for i := range databases {
		if databases[i].host == host {
			m.addedCount++
			databases[i].port = 100 + m.addedCount
		}
	}
	m.commit(databases, m.declare(databases))
	m.omitsRenamedFrom = false
}

func (m *operatorModel) checkLaunch(token string, started launch) {
	if started.refusal != nil {
		m.t.Fatalf("the launch of %s is refused: %v", token, started.refusal)
	}
	key := fmt.Sprint(token, " ", started.host)
	if name := m.directories[key]; name != started.name && m.wasRetired[token] && m.hasUndeclaredRename {
		// Only the case of TestKnownInstanceStartsEmptyBesideDataRetiredUnderItsEarlierUID.
		former, _ := instancedir.ReadIdentity(filepath.Join(m.getHostDirectory(started.host), name))
		present, _ := instancedir.ReadIdentity(filepath.Join(m.getHostDirectory(started.host), started.name))
		if former != nil && present != nil && former.Retirement.IsRetired && cmp.Or(cmp.Compare(former.UID.Series, present.UID.Series), cmp.Compare(former.UID.Ordinal, present.UID.Ordinal)) < 0 {
			delete(m.directories, key)
		}
	}
	content, err := os.ReadFile(m.getDataFile(started))
	if name, hasData := m.directories[key]; err != nil || hasData && name != started.name || len(content) > 0 && string(content) != token {
		m.t.Fatalf("%s starts in %s of m%d with the data of %q (%v); its own is in %q", token, started.name, started.host, content, err, name)
	}
	m.directories[key] = started.name
	m.requireSuccess(os.WriteFile(m.getDataFile(started), []byte(token), 0o600))
}

// drawPlacement returns a free one of few placements, so that instances meet each other's directories.
func (m *operatorModel) drawPlacement(databases []database, d database, keepsHost bool) database {
	for {
		if d.port = rapid.IntRange(1, 6).Draw(m.random, "port"); !keepsHost {
			d.host = rapid.IntRange(0, 2).Draw(m.random, "host")
		}
		if !slices.ContainsFunc(databases, func(other database) bool { return other.formatPlacement() == d.formatPlacement() }) {
			return d
		}
	}
}

// recordMoves declares the present placements. A manifest without ids would otherwise mean a moved instance by its former one.
func (m *operatorModel) recordMoves() {
	if len(m.getActive().Moves) == 0 {
		return
	}
	var entries []string
	for index, d := range m.listDatabases() {
		entries = append(entries, d.formatPlacement()+"#"+m.getActive().FormatManifestID(m.getActive().Services[0].Instances[index]))
	}
	declared := m.compileManifest(strings.Join(entries, " "))
	m.commit(m.listDatabases(), m.tryChange(func(s *plan.Successor) { s.Declare(declared, false) }))
}

func (m *operatorModel) drawVersion() int {
	return rapid.IntRange(0, len(m.versions)-1).Filter(func(version int) bool { return !m.intents[version].lacksHost }).Draw(m.random, "version")
}

func (m *operatorModel) takeStep() {
	databases := m.listDatabases()
	index := rapid.IntRange(0, len(databases)-1).Draw(m.random, "index")
	host := rapid.IntRange(0, 2).Draw(m.random, "host")
	switch step := rapid.SampledFrom([]string{
		"move", "move", "ports", "ports", "add", "remove", "rename", "rollback", "replace", "restart", "outage", "recover", "upgrade", "undeclared rename", "lose identity",
	}).Draw(m.random, "step"); step {
	case "move":
		databases[index] = m.drawPlacement(databases, databases[index], false)
		m.refusesUnrecorded = m.hasUndeclaredRename
		err := m.tryMove(index, databases[index].formatPlacement(), "")
		m.refusesUnrecorded = false
		m.commit(databases, err)
	case "ports":
		m.recordMoves()
		for _, i := range []int{index, rapid.IntRange(0, len(databases)-1).Draw(m.random, "second index")} {
			if m.usesIDs {
				databases[i] = m.drawPlacement(databases, databases[i], rapid.Bool().Draw(m.random, "keeps host"))
			} else { // a port that another has had would declare that one again
				m.addedCount++
				databases[i].port = 100 + m.addedCount
			}
		}
		m.commit(databases, m.declare(databases))
	case "add", "remove":
		m.recordMoves()
		if m.addedCount++; step == "add" && len(databases) < 5 {
			databases = append(databases, database{fmt.Sprint("t", m.addedCount), host, 100 + m.addedCount})
		} else if len(databases) > 1 {
			if m.getActive().HasUIDs() && !m.isDown[databases[index].host] {
				m.retirementHosts[databases[index].token] = databases[index].host
			}
			m.wasRetired[databases[index].token] = true
			databases = slices.Delete(databases, index, index+1)
		}
		m.commit(databases, m.declare(databases))
	case "rename":
		if m.recordMoves(); !m.isLegacy {
			m.mayRefuse = m.mayRefuse || !m.versions[0].HasUIDs() // directories of removed rows may still lack an identity
			m.renameCounts[host]++
			m.commit(databases, m.declare(databases))
		}
	case "undeclared rename":
		if m.usesRenamedFrom {
			m.renameWithoutDeclaration(host)
		}
	case "lose identity":
		if name, hasData := m.directories[fmt.Sprint(databases[index].token, " ", host)]; hasData && os.Remove(filepath.Join(m.getHostDirectory(host), name, "identity")) == nil {
			m.stores[host], m.mayRefuse = nil, true
		}
	case "rollback":
		version := m.drawVersion()
		m.renameCounts = m.intents[version].renameCounts
		m.commit(m.intents[version].databases, m.tryChange(func(s *plan.Successor) { s.Restore(m.versions[version]) }))
	case "replace":
		if id := region.NewReplacementID(m.getActive().Services[0].Instances[index], 1); m.getActive().HasUIDs() && m.storePlans[host] != nil && m.storePlans[host].Revision == m.getActive().Revision {
			m.setRequests(host, id)
			m.checkLaunch(fmt.Sprint("replacement of ", m.getActive().GetUID(id)), m.launchInstance(host, id))
		}
	case "restart":
		m.stores[host] = nil
	case "outage":
		m.isDown[host], m.stores[host] = !m.isDown[host], nil
		m.mayRefuse = m.mayRefuse || !m.versions[0].HasUIDs() // it may miss the rows that attribute its directories
	case "recover":
		if keptCount := m.drawVersion() + 1; m.versions[keptCount-1].HasUIDs() && m.generation.Epoch() < region.MaxEpoch {
			m.loseVersions(keptCount)
			m.intents, m.mayRefuse, m.storePlans = m.intents[:keptCount], true, [hostCount]*plan.Plan{}
			m.renameCounts = m.intents[keptCount-1].renameCounts
			m.commit(m.listDatabases(), m.tryChange(func(*plan.Successor) {}))
		}
	case "upgrade":
		m.isLegacy = false
	}
}

// P3. Every launch is in the directory with its UID, which has the data that this instance left on the host and no other's.
// No UID passes to another instance.
func TestEveryInstanceFindsItsOwnData(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(random *rapid.T) {
		h := &planHistory{t: random, root: t.TempDir(), reclaimsRows: true, isLegacy: rapid.Bool().Draw(random, "legacy"), usesRenamedFrom: rapid.Bool().Draw(random, "renamed_from")}
		m := &operatorModel{
			planHistory: h, random: random, usesIDs: !h.isLegacy && rapid.Bool().Draw(random, "ids"),
			directories: map[string]string{}, tokensByUID: map[region.InstanceUID]string{}, retirementHosts: map[string]int{},
			wasRemoved: map[string]bool{}, wasRetired: map[string]bool{},
		}
		databases := []database{{"a", 0, 1}, {"b", 1, 1}, {"c", 1, 2}}
		m.commit(databases, m.declare(databases))
		for range 20 {
			m.takeStep()
		}
	})
}
