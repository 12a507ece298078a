package transport

import (
	"bytes"
	"errors"
	"net"
	"testing"

	"google.golang.org/protobuf/proto"

	"lumen.example/lumen.git/internal/lumenpb"
)

type bufferConnection struct {
	net.Conn
	buffer *bytes.Buffer
}

func (c bufferConnection) Read(data []byte) (int, error)  { return c.buffer.Read(data) }
func (c bufferConnection) Write(data []byte) (int, error) { return c.buffer.Write(data) }

func FuzzFrames(f *testing.F) {
	f.Add([]byte("\x00\x00\x00\x02\x08\x07\x80\x00\x00\x03end\x7f\xff\xff\xff"))
	f.Fuzz(func(t *testing.T, stream []byte) {
		const maxBytes = 100
		unread := bytes.NewBuffer(stream)
		input := FrameConnection{secured: bufferConnection{buffer: unread}, config: Config{MaxMessageBytes: maxBytes}}
		echo := FrameConnection{secured: bufferConnection{buffer: &bytes.Buffer{}}}
		for unread.Len() > 0 {
			var expected, actual lumenpb.FeedRequest
			initialBytes := unread.Len()
			if err := input.Receive(&expected); initialBytes-unread.Len() > frameHeaderBytes+maxBytes {
				t.Fatalf("Receive read %d bytes, above the limit of %d", initialBytes-unread.Len(), maxBytes)
			} else if err != nil {
				continue
			}
			if err := errors.Join(echo.Send(&expected), echo.Receive(&actual)); err != nil || !proto.Equal(&actual, &expected) {
				t.Fatalf("received %v, %v; expected %v", &actual, err, &expected)
			}
		}
	})
}
