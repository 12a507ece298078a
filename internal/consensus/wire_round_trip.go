package consensus

import (
	"io"

	"lumen.example/lumen.git/internal/lumenpb"
)

// The RoundTrip methods let a simulated network deliver only what the wire format carries.

// RoundTrip returns m as its recipient decodes it.
func (m Message) RoundTrip() (Message, error) {
	var frames []*lumenpb.RaftFrame
	err := writeMessage(m, func(frame *lumenpb.RaftFrame) error {
		frames = append(frames, frame)
		return nil
	})
	if err != nil {
		return Message{}, err
	}
	return readMessage(func() (frame *lumenpb.RaftFrame, err error) {
		if len(frames) == 0 {
			return nil, io.ErrUnexpectedEOF
		}
		frame, frames = frames[0], frames[1:]
		return frame, nil
	})
}

// RoundTrip returns r as its witness decodes it.
func (r WitnessRequest) RoundTrip() WitnessRequest {
	return decodeWitnessRequest(encodeWitnessRequest(r))
}

// RoundTrip returns r as the sender of request decodes it.
func (r WitnessReply) RoundTrip(request WitnessRequest) WitnessReply {
	return decodeWitnessReply(request, encodeWitnessReply(r))
}
