# Idle DNS connections locked out new clients

- **Found by:** a model testing discovery and its clients.
- **Symptom:** At 1,024 connections whose last query had waited, a new client got no reply, or a waiting lookup was closed.
- **Cause:** A connection had one time for a blocked read and a blocked write, which overlap while a query waits.
- **Fix:** It has one for each, and counts its waiting lookups. A blocked read makes it evictable only without those.
- **Test:** `TestIdleConnectionIsEvictedAndAWaitingLookupIsNot`; script `clients/02`.
