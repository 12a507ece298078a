package datadir

import (
	"encoding/json"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"lumen.example/lumen.git/internal/network/pki"
)

// initialClusterBlock is the type of the PEM block, after the certificate in pki.CAFile, that holds
// ClusterFile as lumen init wrote it. An agent then needs only its credentials to repair its directory.
const initialClusterBlock = "LUMEN CLUSTER"

func appendInitialCluster(authorityPEM, encodedCluster []byte) []byte {
	return slices.Concat(authorityPEM, pem.EncodeToMemory(&pem.Block{Type: initialClusterBlock, Bytes: encodedCluster}))
}

// readClusterFile returns the content of ClusterFile. If that is unreadable or no JSON, it returns the
// cause as damage, with the initial content, or nil if that is lost too.
func readClusterFile(directory string) (content []byte, damage error) {
	path := filepath.Join(directory, ClusterFile)
	content, damage = os.ReadFile(path)
	if damage == nil {
		if json.Valid(content) {
			return content, nil
		}
		damage = fmt.Errorf("%s is not valid JSON", path)
	}
	authorityPEM, _ := os.ReadFile(filepath.Join(directory, pki.CAFile))
	for block, rest := pem.Decode(authorityPEM); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == initialClusterBlock {
			return block.Bytes, damage
		}
	}
	return nil, damage
}
