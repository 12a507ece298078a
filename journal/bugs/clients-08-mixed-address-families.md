# In a mixed region each `getaddrinfo` took 15 s

- **Found by:** a model testing discovery and its clients.
- **Symptom:** While only the IPv4 instances of a service were ready, AAAA got SERVFAIL after 1 s, which resolvers repeated.
- **Cause:** Only a family without any declared instance got an empty answer.
- **Fix:** A family gets one whenever the other has the only ready instances. A service without instances now gets SERVFAIL for both.
- **Cost:** A client that asks for one family gets an empty answer, with a TTL of 0, where it got SERVFAIL.
- **Test:** `TestDNSAnswers`; script `clients/08`.
