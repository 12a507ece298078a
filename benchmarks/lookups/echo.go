package main

import (
	"net/netip"
	"runtime"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// serveEcho returns each UDP packet to its sender, with one blocking thread for each core. Its
// latency is the floor that the host and the generator set for any server that sleeps when idle.
func serveEcho(endpoint netip.AddrPort) error {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM, 0)
	if err != nil {
		return err
	}
	if err := unix.Bind(descriptor, convertEndpoint(endpoint)); err != nil {
		return err
	}
	var workers errgroup.Group
	for range runtime.NumCPU() {
		workers.Go(func() error {
			for packet := make([]byte, udpBytes); ; {
				length, peer, err := unix.Recvfrom(descriptor, packet, 0)
				if err == nil {
					err = unix.Sendto(descriptor, packet[:length], 0, peer)
				}
				if err != nil {
					return err
				}
			}
		})
	}
	return workers.Wait()
}
