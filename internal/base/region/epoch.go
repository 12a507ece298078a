package region

// Epoch counts the recoveries from a lost ledger. Each epoch has its own range of ledger indexes,
// generations and node IDs, so a recovered ledger begins above the lost one without reading it.
type Epoch uint32

const (
	indexesPerEpoch = 100_000_000_000_000
	// The generation rises at most once a second, so this lasts for three years of constant retries.
	generationsPerEpoch = 100_000_000
	nodeIDsPerEpoch     = 10_000

	// MaxEpoch is the last epoch whose generations fit in 32 bits.
	MaxEpoch Epoch = 41
)

// GetBaseIndex returns the lowest ledger index of the epoch.
func (e Epoch) GetBaseIndex() LedgerIndex { return LedgerIndex(e) * indexesPerEpoch }

// GetBaseGeneration returns the lowest generation of the epoch.
func (e Epoch) GetBaseGeneration() Generation { return Generation(e) * generationsPerEpoch }

// GetFirstNodeID returns the ID of the epoch's first ledger node.
func (e Epoch) GetFirstNodeID() NodeID { return NodeID(e)*nodeIDsPerEpoch + 1 }

// Epoch returns the epoch that the index belongs to.
func (i LedgerIndex) Epoch() Epoch { return Epoch(i / indexesPerEpoch) }

// Epoch returns the epoch that the generation belongs to.
func (g Generation) Epoch() Epoch { return Epoch(g / generationsPerEpoch) }

// Epoch returns the epoch that the ID belongs to.
func (id NodeID) Epoch() Epoch { return Epoch(id / nodeIDsPerEpoch) }
