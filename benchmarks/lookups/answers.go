package main

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"encoding/csv"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"os"
	"slices"
	"strconv"

	"github.com/go-json-experiment/json"
	"github.com/miekg/dns"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/column"
)

const udpBytes = 1232

// service is a name and its expected answer.
type service struct {
	name      string
	endpoints []netip.AddrPort // sorted
	request   []byte
}

// readServices expects the rows of a service to be adjacent.
func readServices(path, protocol string) (services []service, err error) {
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
			request, err := buildRequest(protocol, row[0])
			if err != nil {
				return nil, err
			}
			services = append(services, service{name: row[0], request: request})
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

var pathFormats = map[string]string{"lumen": "/v1/services/%s", "consul": "/v1/health/service/%s?passing&cached&stale"}

func usesUDP(protocol string) bool { return protocol == "dns" || protocol == "echo" }

// buildRequest leaves a query's ID constant: a socket has one query in flight, and each reply is checked against it.
func buildRequest(protocol, name string) ([]byte, error) {
	if usesUDP(protocol) {
		return new(dns.Msg).SetQuestion(name+".service.lumen.", dns.TypeA).SetEdns0(udpBytes, false).Pack()
	}
	if format, isKnown := pathFormats[protocol]; isKnown {
		return fmt.Appendf(nil, "GET "+format+" HTTP/1.1\r\nHost: localhost\r\n\r\n", name), nil
	}
	return nil, fmt.Errorf("unknown protocol %q", protocol)
}

// checkReply returns an error unless reply lists exactly the expected instances.
func checkReply(protocol string, expected *service, reply []byte) (err error) {
	var actual []netip.AddrPort
	switch protocol {
	case "echo":
		if bytes.Equal(reply, expected.request) {
			return nil
		}
	case "dns":
		actual, err = decodeAddresses(reply, expected)
	case "lumen":
		var answer client.Answer
		err = decodeJSON(reply, &answer)
		actual = column.Map(answer.Instances, client.Instance.GetEndpoint)
	case "consul":
		var entries []consulEntry
		err = decodeJSON(reply, &entries)
		actual = column.Map(entries, func(entry consulEntry) netip.AddrPort {
			return netip.AddrPortFrom(entry.Node.Address, entry.Service.Port)
		})
	}
	slices.SortFunc(actual, netip.AddrPort.Compare)
	if err == nil && !slices.Equal(actual, expected.endpoints) {
		err = fmt.Errorf("service %s has instances %v, expected %v", expected.name, actual, expected.endpoints)
	}
	return err
}

type consulEntry struct {
	Node    struct{ Address netip.Addr }
	Service struct{ Port uint16 }
}

// decodeAddresses returns the A records, each with the port of the service.
func decodeAddresses(packet []byte, queried *service) ([]netip.AddrPort, error) {
	var reply dns.Msg
	if err := reply.Unpack(packet); err != nil {
		return nil, err
	}
	if expected := binary.BigEndian.Uint16(queried.request); reply.Id != expected {
		return nil, fmt.Errorf("reply has ID %d, expected %d", reply.Id, expected)
	}
	return column.Map(reply.Answer, func(record dns.RR) netip.AddrPort {
		var address netip.Addr
		if typed, isAddress := record.(*dns.A); isAddress {
			address, _ = netip.AddrFromSlice(typed.A)
		}
		return netip.AddrPortFrom(address, queried.endpoints[0].Port())
	}), nil
}

func decodeJSON(reply []byte, answer any) error {
	response, err := http.ReadResponse(bufio.NewReaderSize(bytes.NewReader(reply), len(reply)), nil)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("a lookup returned %s", response.Status)
	}
	return json.UnmarshalRead(response.Body, answer)
}

// isResponseComplete reports whether response holds a whole body, of a stated length or in chunks.
func isResponseComplete(response []byte) bool {
	header, body, hasBody := bytes.Cut(response, []byte("\r\n\r\n"))
	_, field, hasLength := bytes.Cut(header, []byte("Content-Length: "))
	if !hasBody || !hasLength {
		return bytes.HasSuffix(body, []byte("\r\n0\r\n\r\n"))
	}
	digits, _, _ := bytes.Cut(field, []byte("\r"))
	length, _ := strconv.Atoi(string(digits))
	return len(body) >= length
}
