package client

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/google/renameio/v2"
	"go.yaml.in/yaml/v4"
)

const (
	// ConfigVersion is the version of the operator configuration file.
	ConfigVersion = 1
	// ServerName is the DNS name in the certificate of every ledger node and agent. It is never resolved.
	ServerName = "cluster.lumen"
)

// Config is the content of operator.yaml. Its paths are relative to that file.
type Config struct {
	Version         int          `yaml:"version"`
	Region          string       `yaml:"region"`
	HighestNodeID   uint64       `yaml:"highest_node_id"`
	Nodes           []ConfigNode `yaml:"nodes"`
	CAFile          string       `yaml:"ca_file"`
	CertificateFile string       `yaml:"certificate_file"`
	KeyFile         string       `yaml:"key_file"`
}

// ConfigNode locates the operator API of one ledger node.
type ConfigNode struct {
	ID       uint64         `yaml:"id"`
	Name     string         `yaml:"name"`
	Endpoint netip.AddrPort `yaml:"endpoint"`
}

// maxConfigBytes is far above the size with 9 nodes, and below that of a manifest passed by mistake.
const maxConfigBytes = 64 << 10

func decodeConfig(reader io.Reader) (*Config, error) {
	data, err := io.ReadAll(io.LimitReader(reader, maxConfigBytes+1))
	if err != nil {
		return nil, err
	} else if len(data) > maxConfigBytes {
		return nil, fmt.Errorf("size exceeds the limit of %d KiB; expected the operator.yaml that lumen init writes", maxConfigBytes>>10)
	}
	config := &Config{}
	if err := yaml.Unmarshal(data, config); err != nil && config.Version <= ConfigVersion {
		return nil, err
	}
	if config.Version != ConfigVersion || len(config.Nodes) == 0 {
		return nil, fmt.Errorf("found version %d with %d nodes; expected the operator.yaml of version %d that lumen init writes",
			config.Version, len(config.Nodes), ConfigVersion)
	}
	for _, node := range config.Nodes {
		if !node.Endpoint.IsValid() {
			return nil, fmt.Errorf("node %q has no endpoint; expected ADDRESS:PORT", node.Name)
		}
	}
	return config, nil
}

func loadConfig(path string) (*Config, *tls.Config, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, nil, err
	}
	defer file.Close()
	config, err := decodeConfig(file)
	if err != nil {
		return nil, nil, err
	}

	resolvePath := func(file string) string {
		if filepath.IsAbs(file) {
			return file
		}
		return filepath.Join(filepath.Dir(path), file)
	}
	certificate, err := tls.LoadX509KeyPair(resolvePath(config.CertificateFile), resolvePath(config.KeyFile))
	if err != nil {
		return nil, nil, err
	}
	authority, err := os.ReadFile(resolvePath(config.CAFile))
	if err != nil {
		return nil, nil, err
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(authority) {
		return nil, nil, fmt.Errorf("ca_file %s holds no certificate", config.CAFile)
	}
	return config, &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{certificate},
		RootCAs:      roots,
		ServerName:   ServerName,
		// The operator's clock may be as wrong as any other after a power cut.
		Time: func() time.Time { return certificate.Leaf.NotBefore },
	}, nil
}

// SaveConfig atomically rewrites operator.yaml if the client has learned a newer membership than the file holds.
func (o *Operator) SaveConfig() error {
	config := o.config.Load()
	stored, _, err := loadConfig(o.configPath)
	if err != nil || !config.getMembership().IsNewerThan(stored.getMembership()) {
		return err
	}
	encoded, err := yaml.Marshal(config)
	if err != nil {
		return err
	}
	return replaceFile(o.configPath, encoded)
}

// replaceFile also syncs the directory, which renameio omits, so that a power cut cannot revert the rename.
func replaceFile(path string, content []byte) error {
	if err := renameio.WriteFile(path, content, 0o600, renameio.WithTempDir(filepath.Dir(path))); err != nil {
		return err
	}
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer directory.Close()
	return directory.Sync()
}

// TrustsAuthority reports whether certificatePEM is in the configuration's ca_file.
func (o *Operator) TrustsAuthority(certificatePEM []byte) bool {
	roots := o.roots.Clone()
	return roots.AppendCertsFromPEM(certificatePEM) && roots.Equal(o.roots)
}

// checkLedgerRole refuses an agent's certificate, which has the same CA and ServerName as a ledger node's.
func checkLedgerRole(state tls.ConnectionState) error {
	if subject := state.PeerCertificates[0].Subject; !slices.Equal(subject.OrganizationalUnit, []string{"ledger"}) {
		return fmt.Errorf("the server's certificate names %q, expected a ledger node", subject)
	}
	return nil
}
