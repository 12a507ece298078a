// Package region defines the identifiers and units that all other packages share.
package region

// ServiceID is a dense index into the services of a manifest or plan.
type ServiceID uint32

// MachineID is a dense index into the machines of a manifest or plan.
type MachineID uint32

// DomainID is a dense index into the power domains of a manifest or plan.
type DomainID int32

// NoDomain is the parent of a root domain, and the domain of a ledger node that declares none.
const NoDomain DomainID = -1

// InstanceID is a dense, region-wide index into the instances of a plan.
type InstanceID uint32

// InstanceIndex is the INDEX of the instance name SERVICE/INDEX.
type InstanceIndex uint32

// NodeID is the Raft ID of a ledger node. The manifest's nodes count from 1; 0 means none.
type NodeID uint64

// LedgerIndex is the index of an entry in the replicated log.
type LedgerIndex uint64

// Term is a Raft term.
type Term uint64

// Generation is the region-wide number that fences stale grants. The first is 1.
type Generation uint32

// Sequence orders the state reports of one registration.
type Sequence uint64

// Nonce is the random, nonzero identity of one agent process.
type Nonce uint64

// BootID is the kernel's random identifier of one boot. Boot IDs have no order.
type BootID string
