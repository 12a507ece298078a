# Discovery subsets and negative answers

## Subsets

**Problem.** A service has up to 100,000 instances and 14,000 dependent services. Callers arrive when it is only partly ready, and an
uneven subset would overload the first instances to recover.

| option | result |
| --- | --- |
| From a random position, take the next ready instances | Rejected on paper. Readiness comes in runs, so the instance after a gap gets the gap's whole share: 90% of the callers if only the first tenth is ready. |
| Draw random instances until enough are ready | Rejected on paper. Even, but with 3 of 100,000 ready every lookup visits nearly all. |
| Select by rank in the list of ready instances | Chosen. For 10,000 callers, every instance's share is within 5% of the mean, which a test checks. |

The list costs a scan, so it is cached per service until the service's change index moves. Wall time of one lookup of 32 among
100,000 instances; real, one run on a 2-core machine at a load average of about 12, with
`go test ./internal/discovery -run '^$' -bench Lookup`:

| ready | without the cache | with it |
| ---: | ---: | ---: |
| 3 | 251 µs | 0.24 µs |
| 50,000 | 935 µs | 1.1 µs |
| 100,000 | 1.2 µs | 1.0 µs |

A whole A query makes 26 allocations, for 1 record or 29; the lookup makes one of them. More DNS throughput has to come from the
server loop and the message encoding.

## An empty AAAA reply hid a SERVFAIL

The first version answered AAAA of an IPv4-only service with an empty NOERROR, whatever its readiness. A test with Go's resolver
then got "no such host" for a service that was merely not ready. The resolver sends A and AAAA together and, for a name with a final
dot, keeps the first error: the immediate empty reply, not the later SERVFAIL. Clients treat that error as permanent. Both families
now get SERVFAIL until an instance is ready; from then on the absent family gets its empty reply at once.

## Long polls across an agent restart

A new view starts from a whole bitmap, so it cannot see that a service lost its last record just before. A caller with an older index
would wait while holding dead instances. The store therefore answers at once for any index below the view's first.

## Stock software

HAProxy changed its servers' addresses 416 times in 30 s with 48 healthy backends, because each DNS answer was a new random subset of at most 32. It could not
use SRV records at all: it takes a name for that of SRV records only if it begins with `_`.

| option, compared on paper | result |
| --- | --- |
| A subset that is stable in both HTTP and DNS | A program that asks for `limit=1` on each request would stop spreading its load, which the first release promised. HTTP stays random. |
| Rendezvous hashing, which also changes little when an instance comes or goes | It visits every instance in each lookup, and a service can have 400,000. |
| Equal distances from a start that depends only on the machine | Chosen. It was the existing rule without its random part. The subset shifts when the ready count changes. |
| UDP replies above 1,232 bytes, since loopback does not fragment | Not needed: HAProxy 2.4 and Unbound can ask over TCP. |

Over TCP a proxy sends all its queries on one connection. The library answers those in turn, so one service without a ready instance delayed the rest by 1 s
each. The server now reads on while a query waits. With HAProxy 2.6 and Prometheus 2.42, all 50 of 50 instances are found and none changes in 20 samples.

A first version shuffled SRV records too, and so separated them from the order of their additional records. SRV clients choose by weight, so they are left in order.
