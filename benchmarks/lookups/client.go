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

	// These describe the last lookup. The reply is decoded after received.
	expected            service
	queryID             uint16
	scheduled, received time.Time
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

var pathFormats = map[string]string{"lumen": "/v1/services/%s", "consul": "/v1/health/service/%s?passing&cached&stale"}

func (c *connection) sendLookup(expected service) (err error) {
	c.expected = expected
	var request []byte
	if c.protocol == "dns" {
		query := new(dns.Msg).SetQuestion(expected.name+".service.lumen.", dns.TypeA).SetEdns0(udpBytes, false)
		c.queryID = query.Id
		if request, err = query.PackBuffer(c.packet[:]); err != nil {
			return err
		}
	} else {
		request = fmt.Appendf(c.packet[:0], "GET "+pathFormats[c.protocol]+" HTTP/1.1\r\nHost: localhost\r\n\r\n", expected.name)
	}
	_, err = c.Write(request)
	return err
}

// checkReply returns an error unless the reply lists exactly the expected instances.
func (c *connection) checkReply() (err error) {
	expected := c.expected
	var actual []netip.AddrPort
	switch c.protocol {
	case "dns":
		actual, err = c.readAddresses(expected.endpoints[0].Port())
	case "lumen":
		var answer client.Answer
		err = c.readJSON(&answer)
		actual = column.Map(answer.Instances, client.Instance.GetEndpoint)
	case "consul":
		var entries []consulEntry
		err = c.readJSON(&entries)
		actual = column.Map(entries, func(entry consulEntry) netip.AddrPort {
			return netip.AddrPortFrom(entry.Node.Address, entry.Service.Port)
		})
	}
	if slices.SortFunc(actual, netip.AddrPort.Compare); err == nil && !slices.Equal(actual, expected.endpoints) {
		err = fmt.Errorf("service %s has instances %v, expected %v", expected.name, actual, expected.endpoints)
	}
	return err
}

type consulEntry struct {
	Node    struct{ Address netip.Addr }
	Service struct{ Port uint16 }
}

// readAddresses returns the A records of the reply, each with the given port.
func (c *connection) readAddresses(port uint16) ([]netip.AddrPort, error) {
	length, err := c.Read(c.packet[:])
	if c.received = time.Now(); err != nil {
		return nil, err
	}
	var reply dns.Msg
	if err := reply.Unpack(c.packet[:length]); err != nil {
		return nil, err
	}
	if reply.Id != c.queryID {
		return nil, fmt.Errorf("reply has ID %d, expected %d", reply.Id, c.queryID)
	}
	return column.Map(reply.Answer, func(record dns.RR) netip.AddrPort {
		var address netip.Addr
		if typed, isAddress := record.(*dns.A); isAddress {
			address, _ = netip.AddrFromSlice(typed.A)
		}
		return netip.AddrPortFrom(address, port)
	}), nil
}

func (c *connection) readJSON(reply any) error {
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
		return fmt.Errorf("look up %s: %s", c.expected.name, response.Status)
	}
	return json.Unmarshal(c.body.Bytes(), reply)
}
