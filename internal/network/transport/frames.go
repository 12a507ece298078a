package transport

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/credentials"
	"google.golang.org/protobuf/proto"

	"lumen.example/lumen.git/internal/network/pki"
)

// frameProtocol is the ALPN name that selects frames instead of gRPC, and the version of their format.
const frameProtocol = "lumen-frames/1"

// A frame is a big-endian header with the payload's length, and the payload: a protobuf message, or
// with endFlag the reason for the end of a stream.
const (
	frameHeaderBytes = 4
	endFlag          = 1 << 31
)

// frameUserTimeout ends a dial or a connection that the peer's kernel does not acknowledge. Unlike a
// timer of this process, it does not fire because either process is slow. After a partition a new
// connection works at once, while the old one may sit in TCP's retransmission backoff for minutes.
const frameUserTimeout = 3 * time.Second

// frameBuffers are held only for a message, so that an idle connection has none.
var frameBuffers = sync.Pool{New: func() any { return new([]byte) }}

// StreamEndError means that the peer has called EndStream. The connection can carry another stream.
type StreamEndError struct{ Reason string }

// Error quotes the reason, because the peer chose its text.
func (e *StreamEndError) Error() string {
	return fmt.Sprintf("the peer ended the stream: %q", e.Reason)
}

// FrameConnection carries protobuf messages directly on mutual TLS, at a fraction of gRPC's memory
// and CPU time (journal/full-size-drill.md). One goroutine may send while another receives.
type FrameConnection struct {
	raw, secured net.Conn
	config       Config
	header       [frameHeaderBytes]byte
	hasPriority  bool
}

// DialFrames opens a TCP connection to a server that has Config.ServeFrames. Call Handshake next.
func DialFrames(ctx context.Context, address netip.AddrPort, config Config) (*FrameConnection, error) {
	ctx = context.WithValue(ctx, socketOptionsKey{}, socketOptions{hasPriority: true, userTimeout: frameUserTimeout})
	raw, err := SelectNetwork(config.Network).Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return &FrameConnection{raw: raw, secured: raw, config: config, hasPriority: true}, nil
}

// Handshake authenticates both ends of a dialed connection. It must not overlap another call.
func (c *FrameConnection) Handshake(ctx context.Context) error {
	tlsConfig := c.config.Credentials.NewClientConfig(c.config.CheckPeer)
	tlsConfig.NextProtos, tlsConfig.DynamicRecordSizingDisabled = []string{frameProtocol}, true
	client := tls.Client(EnableRawIO(c.raw), tlsConfig)
	err := client.HandshakeContext(ctx)
	secured, _, err := revocableTLS{local: c.config}.watchPeer(client, credentials.TLSInfo{State: client.ConnectionState()}, err)
	if err != nil {
		c.Close()
		return err
	}
	c.secured = secured
	return nil
}

// Send blocks until the kernel holds message.
func (c *FrameConnection) Send(message proto.Message) error { return c.SendCopies(message, 1) }

// SendCopies is Send with copyCount frames in one write.
func (c *FrameConnection) SendCopies(message proto.Message, copyCount int) (err error) {
	buffer := frameBuffers.Get().(*[]byte)
	defer frameBuffers.Put(buffer)
	if *buffer, err = (proto.MarshalOptions{}).MarshalAppend(append((*buffer)[:0], 0, 0, 0, 0), message); err != nil {
		return err
	}
	length := len(*buffer) - frameHeaderBytes
	if err := c.checkLength(length); err != nil {
		return err
	}
	binary.BigEndian.PutUint32(*buffer, uint32(length))
	for range copyCount - 1 {
		*buffer = append(*buffer, (*buffer)[:frameHeaderBytes+length]...)
	}
	_, err = c.secured.Write(*buffer)
	return err
}

// EndStream makes the peer's Receive return a StreamEndError.
func (c *FrameConnection) EndStream(reason string) error {
	_, err := c.secured.Write(append(binary.BigEndian.AppendUint32(nil, endFlag|uint32(len(reason))), reason...))
	return err
}

// Frame is a message that has not been decoded. The zero value is no message.
type Frame struct{ buffer *[]byte }

// Decode ignores the fields that message lacks.
func (f Frame) Decode(message proto.Message) error {
	return proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(*f.buffer, message)
}

// Release ends the use of the frame.
func (f Frame) Release() {
	if f.buffer != nil {
		frameBuffers.Put(f.buffer)
	}
}

// Receive waits for the next message.
func (c *FrameConnection) Receive(message proto.Message) error {
	frame, err := c.ReceiveFrame()
	if err != nil {
		return err
	}
	defer frame.Release()
	return frame.Decode(message)
}

// ReceiveFrame is Receive without the decoding.
func (c *FrameConnection) ReceiveFrame() (Frame, error) {
	if _, err := io.ReadFull(c.secured, c.header[:]); err != nil {
		return Frame{}, err
	}
	header := binary.BigEndian.Uint32(c.header[:])
	length := int(header &^ endFlag)
	if err := c.checkLength(length); err != nil {
		return Frame{}, err
	}
	buffer := frameBuffers.Get().(*[]byte)
	*buffer = slices.Grow((*buffer)[:0], length)[:length]
	if _, err := io.ReadFull(c.secured, *buffer); err != nil {
		return Frame{}, err
	}
	if header&endFlag != 0 {
		return Frame{}, &StreamEndError{string(*buffer)}
	}
	return Frame{buffer}, nil
}

func (c *FrameConnection) checkLength(length int) error {
	if limit := c.config.getMessageLimit(); length > limit {
		return fmt.Errorf("a message of %d bytes exceeds the limit of %d", length, limit)
	}
	return nil
}

// Close ends the calls that are in progress, and never blocks.
func (c *FrameConnection) Close() {
	c.raw.Close() // first, or TLS would wait up to 5 s to send its closing alert
	c.secured.Close()
}

// frameDispatcher takes the connections that ask for frames away from a gRPC server.
type frameDispatcher struct {
	credentials.TransportCredentials
	config Config
}

func (d frameDispatcher) ServerHandshake(raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	if d.config.HasPriority || d.config.ServeFrames != nil {
		setPriority(raw, true)
	}
	secured, info, err := d.TransportCredentials.ServerHandshake(EnableRawIO(raw))
	if tlsInfo, _ := info.(credentials.TLSInfo); err != nil || tlsInfo.State.NegotiatedProtocol != frameProtocol {
		setPriority(raw, d.config.HasPriority)
		return secured, info, err
	}
	var peer pki.Peer
	if peer, err = getVerifiedPeer(info); err != nil {
		return nil, nil, err
	}
	go d.config.ServeFrames(&FrameConnection{raw: raw, secured: secured, config: d.config, hasPriority: true}, peer.Identity)
	return nil, nil, credentials.ErrConnDispatched
}
