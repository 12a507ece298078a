package transport

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/netip"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/peer"

	"lumen.example/lumen.git/internal/network/pki"
)

// DefaultMaxMessageBytes is the limit for a zero Config.MaxMessageBytes. It holds the ready set of the largest manifest.
const DefaultMaxMessageBytes = 16 << 20

const (
	// dialTimeout is short because the kernel doubles its SYN interval: a new attempt finds a
	// host that has just booted sooner than an old one.
	dialTimeout = 2 * time.Second
	// peerTimeout leaves a handshake room for a server that has thousands queued. It also spaces and bounds the keepalives, which
	// only free the connections of a dead peer: protocols detect failure with their own heartbeats. gRPC accepts no shorter interval.
	peerTimeout       = 10 * time.Second
	minReconnectDelay = 50 * time.Millisecond
	maxReconnectDelay = 400 * time.Millisecond // with jitter, below the shortest election timeout

	// A static window turns off bandwidth estimation, which adds a ping and its reply to each
	// message on a quiet connection.
	windowBytes = 1 << 20
	// The TLS layer already buffers a whole record; gRPC's own buffer costs 32 KiB a connection.
	readBufferBytes         = 0
	maxStreamsPerConnection = 256
	maxHeaderBytes          = 16 << 10
)

// Config describes one end of a link with mutual TLS.
type Config struct {
	Credentials *pki.Credentials
	// CheckPeer is required.
	CheckPeer pki.PeerCheck
	// MaxMessageBytes limits messages in both directions, so that an oversized one fails at
	// its sender. Give both ends the same value. Zero means DefaultMaxMessageBytes.
	MaxMessageBytes int
	// Network is what a client dials through. A server uses the listener that it is given.
	Network Network
	// HasPriority marks the packets of a gRPC link as Raft traffic. Frames have SetPriority.
	HasPriority bool
	// ServeFrames, if set, lets a gRPC server accept DialFrames too. It runs in a goroutine of its own,
	// and must close connection, which the server's Stop does not.
	ServeFrames func(connection *FrameConnection, peer pki.Identity)
}

func (c Config) getMessageLimit() int { return cmp.Or(c.MaxMessageBytes, DefaultMaxMessageBytes) }

// NewGRPCServer returns a server for a listener from Listen. End it with Stop: GracefulStop waits
// for every open stream.
func NewGRPCServer(config Config, options ...grpc.ServerOption) *grpc.Server {
	tlsConfig := config.Credentials.NewServerConfig(config.CheckPeer)
	if config.ServeFrames != nil {
		// Small first records help a browser to render. Here each would cost a system call.
		tlsConfig.NextProtos, tlsConfig.DynamicRecordSizingDisabled = []string{frameProtocol}, true
	}
	return grpc.NewServer(append([]grpc.ServerOption{
		grpc.Creds(frameDispatcher{revocableTLS{credentials.NewTLS(tlsConfig), config}, config}),
		grpc.ConnectionTimeout(peerTimeout),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: peerTimeout, Timeout: peerTimeout}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
		grpc.MaxRecvMsgSize(config.getMessageLimit()),
		grpc.MaxSendMsgSize(config.getMessageLimit()),
		grpc.MaxConcurrentStreams(maxStreamsPerConnection),
		grpc.MaxHeaderListSize(maxHeaderBytes),
		grpc.ReadBufferSize(readBufferBytes),
		grpc.StaticStreamWindowSize(windowBytes),
		grpc.StaticConnWindowSize(windowBytes),
	}, options...)...)
}

// NewGRPCClient returns a client that connects to address on its first call, and reconnects until
// it is closed. All its streams share one TCP connection, so give bulk data a client of its own.
func NewGRPCClient(address netip.AddrPort, config Config, options ...grpc.DialOption) (*grpc.ClientConn, error) {
	tlsConfig := config.Credentials.NewClientConfig(config.CheckPeer)
	reconnect := backoff.DefaultConfig
	reconnect.BaseDelay, reconnect.MaxDelay = minReconnectDelay, maxReconnectDelay
	return grpc.NewClient("passthrough:///"+pki.ServerName, append([]grpc.DialOption{
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
			ctx, cancel := context.WithTimeout(ctx, dialTimeout)
			defer cancel()
			if config.HasPriority {
				ctx = WithPriority(ctx)
			}
			return SelectNetwork(config.Network).Dial(ctx, address)
		}),
		grpc.WithNoProxy(),
		grpc.WithTransportCredentials(revocableTLS{credentials.NewTLS(tlsConfig), config}),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: reconnect, MinConnectTimeout: peerTimeout}),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{
			Time: peerTimeout, Timeout: peerTimeout, PermitWithoutStream: true,
		}),
		grpc.WithIdleTimeout(0),
		grpc.WithDefaultCallOptions(
			grpc.MaxCallRecvMsgSize(config.getMessageLimit()), grpc.MaxCallSendMsgSize(config.getMessageLimit())),
		grpc.WithReadBufferSize(readBufferBytes),
		grpc.WithStaticStreamWindowSize(windowBytes),
		grpc.WithStaticConnWindowSize(windowBytes),
	}, options...)...)
}

// GetPeerIdentity returns the verified identity of the caller, from the context of a gRPC handler.
func GetPeerIdentity(ctx context.Context) (pki.Identity, error) {
	caller, found := peer.FromContext(ctx)
	if !found {
		return pki.Identity{}, errors.New("the context belongs to no gRPC call")
	}
	verified, err := getVerifiedPeer(caller.AuthInfo)
	return verified.Identity, err
}

func getVerifiedPeer(info credentials.AuthInfo) (pki.Peer, error) {
	tlsInfo, _ := info.(credentials.TLSInfo) // GetPeer rejects the zero value
	return pki.GetPeer(&tlsInfo.State)
}
