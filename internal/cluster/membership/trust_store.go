package membership

import (
	"log/slog"
	"net/http"
	"sync"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/network/httpapi"
	"lumen.example/lumen.git/internal/network/pki"
)

// maxTrustBytes holds pki.MaxRevocations with the longest names.
const maxTrustBytes = 4 << 20

// TrustStore is a host's durable copy of the ledger's pki.Trust, which therefore holds from the
// host's boot. It only advances, and is safe for concurrent use.
type TrustStore struct {
	directory *datadir.Directory
	logger    *slog.Logger

	mutex  sync.Mutex // held across a sync
	stored pki.Trust
}

// OpenTrustStore applies the stored revocations to the directory's credentials. Call it before any listener starts.
func OpenTrustStore(directory *datadir.Directory, logger *slog.Logger) *TrustStore {
	stored, err := directory.ReadRevocations()
	if err == nil && directory.DiffersFromCopy(datadir.RevocationsFile) {
		err = directory.ApplyTrust(stored)
	}
	if err != nil {
		logger.Warn("revocations damaged; waiting for the ledger's copy", "error", err)
	}
	directory.Credentials.EnforceTrust(stored)
	return &TrustStore{directory: directory, logger: logger, stored: stored}
}

// Adopt applies and syncs trust if it is newer than the stored one. Its restrictions take effect even if the disk hangs.
func (s *TrustStore) Adopt(trust pki.Trust) error {
	s.directory.Credentials.EnforceTrust(trust)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// Revocations only accumulate, so a trust with another one is newer, whatever a damaged index says.
	if trust.Index <= s.stored.Index && len(s.stored.ListMissing(trust.Revocations)) == 0 {
		if trust.Index == s.stored.Index { // an operator may have installed another pki.CAFile
			return s.directory.ApplyRoots(trust.RootsPEM)
		}
		return nil
	}
	if err := s.directory.ApplyTrust(trust); err != nil {
		return err
	}
	s.stored = pki.Trust{Index: trust.Index, Revocations: pki.MergeRevocations(s.stored.Revocations, trust.Revocations)}
	s.logger.Info("trust changed", "ledger_index", trust.Index, "revocation_count", len(trust.Revocations), "authorities", s.directory.Credentials.Roots().Names())
	return nil
}

// RegisterAnnouncementHandler adds the route that a TrustAnnouncer calls, and that by which a recovery reads the revocations.
func (s *TrustStore) RegisterAnnouncementHandler(mux *http.ServeMux) {
	mux.Handle("GET /v1/trust", httpapi.Handler(func(*http.Request) (any, *client.Error) {
		return pki.Trust{Revocations: s.directory.Credentials.ListRevocations()}, nil
	}))
	mux.Handle("PUT /v1/trust", httpapi.RequireRole(pki.RoleLedger, httpapi.Handler(s.handleAnnouncement).WithBodyLimit(maxTrustBytes)))
}

func (s *TrustStore) handleAnnouncement(request *http.Request) (any, *client.Error) {
	var trust pki.Trust
	if failure := httpapi.DecodeBody(request, &trust); failure != nil {
		return nil, failure
	}
	return client.Receipt{LedgerIndex: uint64(trust.Index)}, s.acceptTrust(trust)
}

func (s *TrustStore) acceptTrust(trust pki.Trust) *client.Error {
	if err := s.Adopt(trust); err != nil {
		s.logger.Error("trust not stored", "error", err)
		return httpapi.NewError(http.StatusInternalServerError, "%v", err)
	}
	return nil
}

// RegisterCertificateHandlers adds the routes that show and replace the host's own certificate.
func (s *TrustStore) RegisterCertificateHandlers(mux *http.ServeMux) {
	mux.Handle("GET /v1/host/certificate", httpapi.Handler(s.handleGetCertificate))
	mux.Handle("PUT /v1/host/certificate", httpapi.Handler(s.handlePutCertificate))
}

func (s *TrustStore) handleGetCertificate(*http.Request) (any, *client.Error) {
	self := s.directory.Credentials.Self()
	return client.HostCertificate{IssueIndex: uint64(self.IssueIndex), Issuer: self.GetSigner(), Authorities: s.directory.Credentials.Roots().Names()}, nil
}

func (s *TrustStore) handlePutCertificate(request *http.Request) (any, *client.Error) {
	var pair pki.KeyPair
	if failure := httpapi.DecodeBody(request, &pair); failure != nil {
		return nil, failure
	}
	if err := s.directory.ReplaceKeyPair(pair); err != nil {
		return nil, httpapi.NewError(http.StatusConflict, "replace the certificate: %v", err)
	}
	self := s.directory.Credentials.Self()
	s.logger.Info("certificate replaced", "issue_index", self.IssueIndex, "issuer", self.Authority)
	return s.handleGetCertificate(request)
}
