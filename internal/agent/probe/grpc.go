package probe

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"strconv"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/protobuf/proto"
)

const (
	healthStreamID = 1
	// A gRPC message follows a flag for compression and its length.
	messagePrefixBytes = 5
	// These are the initial settings of HTTP/2.
	headerTableBytes, maxFrameBytes = 4 << 10, 16 << 10
)

// CheckGRPC succeeds if the standard health service at endpoint reports service as SERVING. It sends the call with
// the connection's preface. The gRPC client first waits for the server's, so a delay of this process could fail it.
func CheckGRPC(ctx context.Context, endpoint netip.AddrPort, timeout time.Duration, service string) error {
	request, err := encodeHealthCall(endpoint, service)
	if err != nil {
		return err
	}
	return exchange(ctx, endpoint, timeout, request, func(reader *bufio.Reader, c *connection) error {
		var response grpc_health_v1.HealthCheckResponse
		message, err := readCallResult(http2.NewFramer(c, reader))
		if err == nil {
			err = proto.Unmarshal(message, &response)
		}
		if err != nil {
			return fmt.Errorf("gRPC health check of %s: %w", endpoint, err)
		}
		if status := response.GetStatus(); status != grpc_health_v1.HealthCheckResponse_SERVING {
			return fmt.Errorf("%s returned gRPC health status %s", endpoint, status)
		}
		return nil
	})
}

func encodeHealthCall(endpoint netip.AddrPort, service string) ([]byte, error) {
	var headers bytes.Buffer
	encoder := hpack.NewEncoder(&headers)
	for _, field := range [][2]string{
		{":method", "POST"}, {":scheme", "http"}, {":path", grpc_health_v1.Health_Check_FullMethodName}, {":authority", endpoint.String()},
		{"content-type", "application/grpc"}, {"te", "trailers"},
	} {
		_ = encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}) // a buffer accepts every write
	}
	message, err := proto.Marshal(&grpc_health_v1.HealthCheckRequest{Service: service})
	request := bytes.NewBufferString(http2.ClientPreface)
	framer := http2.NewFramer(request, nil)
	err = errors.Join(err, framer.WriteSettings(http2.Setting{ID: http2.SettingEnablePush}),
		framer.WriteHeaders(http2.HeadersFrameParam{StreamID: healthStreamID, BlockFragment: headers.Bytes(), EndHeaders: true}),
		framer.WriteData(healthStreamID, true, append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)))
	return request.Bytes(), err
}

// readCallResult returns the message of a call that has ended with the status OK.
func readCallResult(framer *http2.Framer) ([]byte, error) {
	framer.ReadMetaHeaders = hpack.NewDecoder(headerTableBytes, nil)
	framer.SetMaxReadFrameSize(maxFrameBytes)
	for body := []byte(nil); ; {
		frame, err := framer.ReadFrame()
		if err != nil {
			return nil, err
		}
		switch frame := frame.(type) {
		case *http2.SettingsFrame:
			if !frame.IsAck() {
				_ = framer.WriteSettingsAck() // the response may have arrived even if this fails
			}
		case *http2.DataFrame:
			if body = append(body, frame.Data()...); frame.StreamEnded() {
				return nil, errors.New("the response has no trailers")
			}
		case *http2.MetaHeadersFrame:
			if frame.StreamEnded() {
				return extractMessage(body, frame.Fields)
			}
		case *http2.RSTStreamFrame:
			return nil, fmt.Errorf("the server reset the stream with %s", frame.ErrCode)
		}
	}
}

func extractMessage(body []byte, trailers []hpack.HeaderField) ([]byte, error) {
	values := map[string]string{}
	for _, field := range trailers {
		values[field.Name] = field.Value
	}
	code, err := strconv.ParseUint(values["grpc-status"], 10, 32)
	switch {
	case err != nil:
		return nil, fmt.Errorf("the response has no grpc-status, and the HTTP status %s", cmp.Or(values[":status"], "200"))
	case code != uint64(codes.OK):
		return nil, fmt.Errorf("status %s: %q", codes.Code(code), values["grpc-message"])
	case len(body) < messagePrefixBytes || body[0] != 0 || int(binary.BigEndian.Uint32(body[1:])) != len(body)-messagePrefixBytes:
		return nil, errors.New("the response is not one uncompressed message")
	}
	return body[messagePrefixBytes:], nil
}
