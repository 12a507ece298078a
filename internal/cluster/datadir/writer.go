package datadir

import (
	"context"
	"errors"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"syscall"

	"go.yaml.in/yaml/v4"
	"golang.org/x/sync/errgroup"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/consensus"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/network/pki"
	"lumen.example/lumen.git/internal/plan"
)

// maxWorkers bounds the copies of the shared files, of which each worker links its own.
const maxWorkers = 8

// clusterWriter writes a cluster's files. Its caller syncs them.
type clusterWriter struct {
	layout      Layout
	compiled    *plan.Plan
	authority   *pki.Authority
	launches    Launches
	sharedFiles map[string][]byte // by name: the files that are equal in every data directory
}

func newClusterWriter(root string, declared *manifest.Manifest, compiled *plan.Plan) (*clusterWriter, error) {
	nodes, err := assignEndpoints(declared.Orchestrator.Nodes, compiled)
	if err != nil {
		return nil, err
	}
	witnesses, err := chooseWitnesses(nodes, compiled)
	if err != nil {
		return nil, err
	}
	authority, err := pki.NewAuthority(declared.Region)
	if err != nil {
		return nil, err
	}
	encodedPlan := compiled.Encode()
	cluster := Cluster{
		Version: FormatVersion, Region: declared.Region, Fingerprint: authority.Fingerprint(),
		PlanDigest: plan.ComputeDigest(encodedPlan).String(), Nodes: nodes, Witnesses: witnesses,
	}
	if cluster.AnnouncementPort, err = chooseAnnouncementPort(nodes, witnesses, compiled); err != nil {
		return nil, err
	}
	encodedCluster, err := cluster.encode()
	if err != nil {
		return nil, err
	}
	return &clusterWriter{
		layout: Layout{Root: root, Cluster: cluster}, compiled: compiled, authority: authority, launches: CollectLaunches(declared),
		sharedFiles: map[string][]byte{
			ClusterFile: encodedCluster, PlanFile: encodedPlan,
			pki.CAFile: appendInitialCluster(authority.KeyPair.Certificate, encodedCluster),
		},
	}, nil
}

func (w *clusterWriter) writeCluster(ctx context.Context) error {
	for _, entry := range []string{nodesEntry, machinesEntry} {
		if err := os.Mkdir(filepath.Join(w.layout.Root, entry), directoryMode); err != nil {
			return err
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return writeKeyPair(w.layout.GetAuthorityDirectory(), w.authority.KeyPair) })
	group.Go(w.writeOperator)
	group.Go(w.writeNodes)
	workerCount := min(runtime.GOMAXPROCS(0), maxWorkers)
	for worker := range workerCount {
		group.Go(func() error { return w.writeMachines(ctx, worker, workerCount) })
	}
	return group.Wait()
}

func (w *clusterWriter) writeNodes() error {
	initial := w.layout.Cluster.buildInitialState()
	for _, member := range initial.Members {
		directory, identity := w.layout.GetNodeDirectory(member.Name), pki.NewLedgerIdentity(member.Name, member.ID)
		// Agents repair their files from a ledger node, so each node gets copies of its own.
		if err := w.writeDirectory(directory, identity, member.Endpoint.Addr(), w.launches, linkSources{}); err != nil {
			return err
		}
		if err := consensus.Initialize(filepath.Join(directory, RaftDirectory), member.ID, initial); err != nil {
			return err
		}
	}
	return nil
}

// writeMachines writes the directories of the machines first, first+stride, and so on.
func (w *clusterWriter) writeMachines(ctx context.Context, first, stride int) error {
	sources := linkSources{}
	for i := first; i < len(w.compiled.Machines) && ctx.Err() == nil; i += stride {
		id, machine := region.MachineID(i), &w.compiled.Machines[i]
		directory, identity := w.layout.GetMachineDirectory(machine.Name), pki.NewAgentIdentity(machine.Name, id)
		if err := w.writeDirectory(directory, identity, machine.Address, w.launches.SelectForMachine(w.compiled, id), sources); err != nil {
			return err
		}
		if _, isWitness := w.layout.Cluster.FindWitness(id); isWitness {
			if err := consensus.InitializeWitness(filepath.Join(directory, witnessDirectory)); err != nil {
				return err
			}
		}
	}
	return context.Cause(ctx)
}

func (w *clusterWriter) writeDirectory(directory string, identity pki.Identity, address netip.Addr, launches Launches, sources linkSources) error {
	if err := w.issueKeyPair(directory, identity, address); err != nil {
		return err
	}
	for name, content := range w.sharedFiles {
		if err := sources.linkOrWrite(directory, name, content); err != nil {
			return err
		}
	}
	encoded, err := w.layout.Cluster.EncodeLaunches(launches)
	if err != nil {
		return err
	}
	return writeFile(directory, LaunchFile, encoded)
}

func (w *clusterWriter) writeOperator() error {
	return w.writeUser(pki.NewOperatorIdentity("operator"), w.layout.Cluster.GetInitialMembership())
}

func (w *clusterWriter) writeUser(identity pki.Identity, membership client.Membership) error {
	directory := w.layout.GetOperatorDirectory()
	if err := w.issueKeyPair(directory, identity, netip.Addr{}); err != nil {
		return err
	}
	if err := writeFile(directory, pki.CAFile, w.authority.RootsPEM); err != nil {
		return err
	}
	config := client.Config{
		Version: client.ConfigVersion, HighestNodeID: membership.HighestNodeID, Region: w.layout.Cluster.Region,
		CAFile:          filepath.Join(operatorEntry, pki.CAFile),
		CertificateFile: filepath.Join(operatorEntry, pki.CertificateFile),
		KeyFile:         filepath.Join(operatorEntry, pki.KeyFile),
	}
	for _, node := range membership.Members {
		config.Nodes = append(config.Nodes, client.ConfigNode{ID: node.ID, Name: node.Name, Endpoint: node.OperatorEndpoint})
	}
	encoded, err := yaml.Marshal(config)
	if err != nil {
		return err
	}
	return writeFile(w.layout.Root, operatorConfigEntry, encoded)
}

func (w *clusterWriter) issueKeyPair(directory string, identity pki.Identity, address netip.Addr) error {
	pair, err := w.authority.Issue(identity, address)
	if err != nil {
		return err
	}
	return writeKeyPair(directory, pair)
}

// writeKeyPair creates directory with the two files of pair.
func writeKeyPair(directory string, pair pki.KeyPair) error {
	if err := os.Mkdir(directory, directoryMode); err != nil {
		return err
	}
	return errors.Join(writeFile(directory, pki.CertificateFile, pair.Certificate), writeFile(directory, pki.KeyFile, pair.Key))
}

func writeFile(directory, name string, content []byte) error {
	return os.WriteFile(filepath.Join(directory, name), content, fileMode)
}

// linkSources maps the name of a shared file to the path of its latest copy.
type linkSources map[string]string

// linkOrWrite starts a new copy when the latest has reached the file system's link limit, which is
// 65,000 on ext4, or when the file system has no hard links (EPERM).
func (s linkSources) linkOrWrite(directory, name string, content []byte) error {
	path := filepath.Join(directory, name)
	if source, found := s[name]; found {
		if err := os.Link(source, path); !errors.Is(err, syscall.EMLINK) && !errors.Is(err, syscall.EPERM) {
			return err
		}
	}
	s[name] = path
	return writeFile(directory, name, content)
}
