package transport

import (
	"context"
	"net"

	"google.golang.org/grpc/credentials"
)

// revocableTLS closes a gRPC connection when its peer's certificate is revoked. A handshake check
// alone would leave the peer's open streams running.
type revocableTLS struct {
	credentials.TransportCredentials
	local Config
}

// ClientHandshake uses the present key pair and CAs, which a rotation may have replaced.
func (r revocableTLS) ClientHandshake(ctx context.Context, authority string, raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return r.watchPeer(credentials.NewTLS(r.local.Credentials.NewClientConfig(r.local.CheckPeer)).ClientHandshake(ctx, authority, raw))
}

func (r revocableTLS) ServerHandshake(raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return r.watchPeer(r.TransportCredentials.ServerHandshake(raw))
}

func (r revocableTLS) Clone() credentials.TransportCredentials {
	return revocableTLS{r.TransportCredentials.Clone(), r.local}
}

func (r revocableTLS) watchPeer(connection net.Conn, info credentials.AuthInfo, err error) (net.Conn, credentials.AuthInfo, error) {
	if err != nil {
		return nil, nil, err
	}
	verified, err := getVerifiedPeer(info)
	if err != nil {
		connection.Close()
		return nil, nil, err
	}
	stop := r.local.Credentials.AfterRevocation(verified, func() { connection.Close() })
	return &watchedConnection{connection, stop}, info, nil
}

type watchedConnection struct {
	net.Conn
	stopWatching func()
}

func (c *watchedConnection) Close() error {
	c.stopWatching()
	return c.Conn.Close()
}
