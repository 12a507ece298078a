package pki

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509/pkix"
	"errors"
	"io"
	"net"
	"testing"

	"golang.org/x/sys/unix"
)

func mustIssue(t testing.TB, authority *Authority, identity Identity) *Credentials {
	t.Helper()
	credentials, err := authority.IssueCredentials(identity)
	if err != nil {
		t.Fatal(err)
	}
	return credentials
}

// runHandshake returns the errors of both ends of one handshake over a loopback connection.
func runHandshake(listener net.Listener, serverConfig, clientConfig *tls.Config) error {
	serverResult := make(chan error, 1)
	go func() {
		connection, err := listener.Accept()
		if err == nil {
			err = tls.Server(connection, serverConfig).Handshake()
			connection.Close()
		}
		serverResult <- err
	}()
	connection, err := tls.Dial("tcp", listener.Addr().String(), clientConfig)
	if err == nil {
		_, err = io.Copy(io.Discard, connection)
		connection.Close()
	}
	return errors.Join(err, <-serverResult)
}

func listenOnLoopback(t testing.TB) net.Listener {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	return listener
}

func readCPUMicroseconds(b *testing.B) float64 {
	var reading unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &reading); err != nil {
		b.Fatal(err)
	}
	return float64(reading.Nano()) / 1e3
}

func generateEd25519Key() (crypto.Signer, error) {
	_, key, err := ed25519.GenerateKey(rand.Reader)
	return key, err
}

// BenchmarkHandshake reports the CPU time of both ends together.
func BenchmarkHandshake(b *testing.B) {
	for _, keyType := range []struct {
		name     string
		generate keyGenerator
	}{
		{"Ed25519", generateEd25519Key},
		{"ECDSA-P256", generateP256Key},
	} {
		authority, err := newAuthority(pkix.Name{CommonName: "benchmark"}, keyType.generate)
		if err != nil {
			b.Fatal(err)
		}
		for _, curve := range []tls.CurveID{tls.CurveP256, tls.X25519, tls.X25519MLKEM768} {
			b.Run(keyType.name+"/"+curve.String(), func(b *testing.B) {
				server := mustIssue(b, authority, NewLedgerIdentity("ledger-1", 1)).NewServerConfig(AllowRoles(RoleAgent))
				client := mustIssue(b, authority, NewAgentIdentity("m1", 0)).NewClientConfig(ExpectNode(1))
				server.CurvePreferences, client.CurvePreferences = []tls.CurveID{curve}, []tls.CurveID{curve}
				listener := listenOnLoopback(b)
				start := readCPUMicroseconds(b)
				for b.Loop() {
					if err := runHandshake(listener, server, client); err != nil {
						b.Fatal(err)
					}
				}
				b.ReportMetric((readCPUMicroseconds(b)-start)/float64(b.N), "cpu-µs/op")
			})
		}
	}
}
