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
