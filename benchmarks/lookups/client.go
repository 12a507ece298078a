package main

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"os"
	"slices"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/miekg/dns"
	"golang.org/x/sys/unix"

	"lumen/client"
	"lumen/internal/column"
)

const udpBytes = 1232

// service is a name and its expected answer.
type service struct {
	name      string
	endpoints []netip.AddrPort // sorted
}

// readServices expects the rows of a service to be adjacent.
func readServices(path string) (services []service, err error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	rows, err := csv.NewReader(bytes.NewReader(content)).ReadAll()
	if err != nil {
		return nil, err
	}
	for i, row := range rows {
		if i == 0 || row[0] != rows[i-1][0] {
			services = append(services, service{name: row[0]})
		}
		endpoint, err := netip.ParseAddrPort(net.JoinHostPort(row[2], row[3]))
		if err != nil {
			return nil, fmt.Errorf("%s:%d: %w", path, i+1, err)
		}
		last := &services[len(services)-1]
		last.endpoints = append(last.endpoints, endpoint)
		slices.SortFunc(last.endpoints, netip.AddrPort.Compare)
	}
	return services, nil
}

// connection sends one lookup at a time.
type connection struct {
	pollingSocket
	protocol string
	reader   *bufio.Reader
	body     bytes.Buffer
	packet   [udpBytes]byte
	received time.Time // of the last reply, before it was decoded
}

func dialServer(protocol string, endpoint netip.AddrPort, lifetime time.Duration) (*connection, error) {
	socketType, isKnown := map[string]int{"dns": unix.SOCK_DGRAM, "lumen": unix.SOCK_STREAM, "consul": unix.SOCK_STREAM}[protocol]
	if !isKnown {
		return nil, fmt.Errorf("unknown protocol %q", protocol)
	}
	socket, err := dialPollingSocket(socketType, endpoint, lifetime)
	if err != nil {
		return nil, err
	}
	return &connection{pollingSocket: socket, protocol: protocol, reader: bufio.NewReaderSize(socket, 64<<10)}, nil
}

// checkLookup returns when the reply arrived, and an error unless it lists exactly the expected instances.
func (c *connection) checkLookup(expected service) (received time.Time, err error) {
	var actual []netip.AddrPort
	switch c.protocol {
	case "dns":
		actual, err = c.queryAddresses(expected.name, expected.endpoints[0].Port())
	case "lumen":
		var answer client.Answer
		err = c.getJSON("/v1/services/"+expected.name, &answer)
		actual = column.Map(answer.Instances, client.Instance.GetEndpoint)
	case "consul":
		var entries []consulEntry
		err = c.getJSON("/v1/health/service/"+expected.name+"?passing&cached&stale", &entries)
		actual = column.Map(entries, func(entry consulEntry) netip.AddrPort {
			return netip.AddrPortFrom(entry.Node.Address, entry.Service.Port)
		})
	}
	if slices.SortFunc(actual, netip.AddrPort.Compare); err == nil && !slices.Equal(actual, expected.endpoints) {
		err = fmt.Errorf("service %s has instances %v, expected %v", expected.name, actual, expected.endpoints)
	}
	return c.received, err
}

type consulEntry struct {
	Node    struct{ Address netip.Addr }
	Service struct{ Port uint16 }
}

// queryAddresses returns the A records of a service, each with the given port.
func (c *connection) queryAddresses(name string, port uint16) ([]netip.AddrPort, error) {
	request := new(dns.Msg).SetQuestion(name+".service.lumen.", dns.TypeA).SetEdns0(udpBytes, false)
	packet, err := request.PackBuffer(c.packet[:])
	if err != nil {
		return nil, err
	}
	if _, err := c.Write(packet); err != nil {
		return nil, err
	}
	length, err := c.Read(c.packet[:])
	if c.received = time.Now(); err != nil {
		return nil, err
	}
	var reply dns.Msg
	if err := reply.Unpack(c.packet[:length]); err != nil {
		return nil, err
	}
	if reply.Id != request.Id {
		return nil, fmt.Errorf("reply has ID %d, expected %d", reply.Id, request.Id)
	}
	return column.Map(reply.Answer, func(record dns.RR) netip.AddrPort {
		var address netip.Addr
		if typed, isAddress := record.(*dns.A); isAddress {
			address, _ = netip.AddrFromSlice(typed.A)
		}
		return netip.AddrPortFrom(address, port)
	}), nil
}

func (c *connection) getJSON(path string, reply any) error {
	if _, err := fmt.Fprintf(c, "GET %s HTTP/1.1\r\nHost: localhost\r\n\r\n", path); err != nil {
		return err
	}
	response, err := http.ReadResponse(c.reader, nil)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	c.body.Reset()
	_, err = c.body.ReadFrom(response.Body)
	if c.received = time.Now(); err != nil {
		return err
	}
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("GET %s: %s", path, response.Status)
	}
	return json.Unmarshal(c.body.Bytes(), reply)
}
