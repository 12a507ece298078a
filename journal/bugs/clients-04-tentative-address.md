# A tentative IPv6 address counted as assigned

- **Found by:** a model testing the clients.
- **Symptom:** Instances failed to bind, and used up their attempts.
- **Cause:** `net.InterfaceAddrs` omits the flags of duplicate address detection.
- **Fix:** The agent reads them from `/proc/net/if_inet6`.
- **Test:** `TestTentativeOrDuplicateAddressIsNotUsable`; script `clients/04`.
