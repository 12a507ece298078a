package main

import (
	"errors"
	"io"
	"net/netip"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// pollingSocket waits for a reply by spinning. Waking a sleeping client on an idle virtual CPU costs
// the server's send more than the whole lookup, which hides the difference between servers.
type pollingSocket struct {
	descriptor int
	deadline   time.Time
}

func convertEndpoint(endpoint netip.AddrPort) unix.Sockaddr {
	return &unix.SockaddrInet4{Addr: endpoint.Addr().As4(), Port: int(endpoint.Port())}
}

func dialPollingSocket(socketType int, endpoint netip.AddrPort, lifetime time.Duration) (pollingSocket, error) {
	descriptor, err := unix.Socket(unix.AF_INET, socketType, 0)
	if err != nil {
		return pollingSocket{}, err
	}
	socket := pollingSocket{descriptor, time.Now().Add(lifetime)}
	if err := unix.Connect(descriptor, convertEndpoint(endpoint)); err != nil {
		return socket, errors.Join(err, socket.Close())
	}
	return socket, nil
}

func (s pollingSocket) getPollEvent() unix.PollFd {
	return unix.PollFd{Fd: int32(s.descriptor), Events: unix.POLLIN}
}

func (s pollingSocket) Read(buffer []byte) (int, error) {
	events := []unix.PollFd{s.getPollEvent()}
	for time.Now().Before(s.deadline) {
		if readyCount, _ := unix.Poll(events, 0); readyCount > 0 {
			length, err := unix.Read(s.descriptor, buffer)
			if length == 0 {
				err = io.EOF
			}
			return max(length, 0), err
		}
	}
	return 0, os.ErrDeadlineExceeded
}

func (s pollingSocket) Write(data []byte) (int, error) { return unix.Write(s.descriptor, data) }

func (s pollingSocket) Close() error { return unix.Close(s.descriptor) }
