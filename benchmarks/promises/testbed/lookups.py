"""A client on each machine, which looks up every service over HTTP and DNS and records the answers."""

import http.client
import itertools
import json
import socket
import struct

import record
import region

_PAUSE_SECONDS = 0.04
_TIMEOUT_SECONDS = 5
_DNS_PERIOD = 5


class LookupClient:
    """Runs until its boot ends. `latest_lookups` has the last HTTP lookup of each service."""

    def __init__(self, cluster, boot):
        self.latest_lookups = {}
        self._cluster = cluster
        self._boot = boot
        self._connections = {}
        boot.start_thread(self._send_lookups)

    def _send_lookups(self):
        for round_index in itertools.count(1):
            protocol = "http" if round_index % _DNS_PERIOD else "dns"
            for service in [service for service in list(self._cluster.region.services.values()) if service.port]:
                self._record_lookup(protocol, service.name)
                self._boot.ended.wait(_PAUSE_SECONDS)

    def _record_lookup(self, protocol, service):
        send_time = record.read_clock()
        try:
            answer = self._query_http(service) if protocol == "http" else self._query_dns(service)
        except (OSError, http.client.IncompleteRead):
            self._connections.pop(protocol).close()
            answer = {"status": None}
        lookup = self._cluster.lookup_record.write_event("lookup", protocol=protocol, client=self._boot.host, service=service,
                                                         send_time=send_time, **answer)
        if protocol == "http":
            self.latest_lookups[service] = lookup

    def _get_connection(self, protocol, socket_type, port):
        if protocol not in self._connections:
            connection = self._connections[protocol] = self._boot.call_inside(lambda: socket.socket(type=socket_type))
            connection.settimeout(_TIMEOUT_SECONDS)
            connection.connect(("127.0.0.1", port))
        return self._connections[protocol]

    def _query_http(self, service):
        connection = self._get_connection("http", socket.SOCK_STREAM, 7480)
        connection.sendall(f"GET /v1/services/{service}?limit=0&wait=0s HTTP/1.1\r\nHost: agent\r\n\r\n".encode())
        with http.client.HTTPResponse(connection) as response:
            response.begin()
            body = response.read()
        if response.status != 200:
            return {"status": response.status}
        answer = json.loads(body)
        return {"status": 200, "ledger_index": answer["ledger_index"], "age_ms": answer["age_ms"],
                "machines": sorted(region.HOSTS_BY_ADDRESS[entry["address"]] for entry in answer["instances"]),
                "indexes": [entry["index"] for entry in answer["instances"]],
                "ports": sorted({entry["port"] for entry in answer["instances"]})}

    def _query_dns(self, service):
        connection = self._get_connection("dns", socket.SOCK_DGRAM, 7453)
        name = b"".join(bytes([len(label)]) + label.encode() for label in (service, "service", "lumen", ""))
        query = struct.pack("!6H", 1, 0, 1, 0, 0, 0) + name + struct.pack("!2H", 1, 1)
        connection.send(query)
        reply = connection.recv(4096)
        _, flags, _, answer_count = struct.unpack_from("!4H", reply)
        status = flags & 0xF
        if status != 0:
            return {"status": status}
        machines, offset = [], len(query)
        for _ in range(answer_count):
            # An A record is the name or a pointer to it, 10 bytes of header, and the address.
            offset += (2 if reply[offset] >= 0xC0 else len(name)) + 14
            machines.append(region.HOSTS_BY_ADDRESS[socket.inet_ntoa(reply[offset - 4:offset])])
        return {"status": 0, "machines": sorted(machines)}
